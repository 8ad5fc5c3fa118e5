//! Prints the median latency, in microseconds, of a take of 10 random rows as Arrow.
//!
//! Usage: `time_take TABLE ROW_COUNT TAKE_COUNT`, with `PENNON_URL` and `PENNON_API_KEY` set.
//! `python/benchmarks/take_overhead.py` compares it with the Python client.

use std::{env, error::Error, time::Instant};

use pennon_client::{Client, ClientOptions, RowId};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, name, row_count, take_count] = &env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: time_take TABLE ROW_COUNT TAKE_COUNT".into());
    };
    let (urls, options) =
        (env::var("PENNON_URL")?, ClientOptions::new(env::var("PENNON_API_KEY")?));
    let client = Client::connect(&urls.split(',').collect::<Vec<_>>(), options).await?;
    let snapshot = client.open_table(name).await?.open_snapshot(None).await?;
    let (row_count, mut latencies) = (row_count.parse()?, Vec::new());
    for _ in 0..take_count.parse()? {
        let row_ids = (0..10).map(|_| RowId(rand::random_range(0..row_count))).collect();
        let started_at = Instant::now();
        assert_eq!(snapshot.take(row_ids, None).await?.to_record_batch()?.num_rows(), 10);
        latencies.push(started_at.elapsed());
    }
    latencies.sort();
    println!("{}", latencies[latencies.len() / 2].as_secs_f64() * 1e6);
    Ok(())
}
