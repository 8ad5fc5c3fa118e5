//! Measures the cache alone, with rows of 4.3 KB and fetches of 10 rows.
//!
//! `cargo run --release -p pennon-cache --example cache_benchmark -- [ram|churn|disk|pread|restart]`
//!
//! The disk modes use 4 GiB in the temporary directory.

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use pennon_cache::{Admission, CacheConfig, Extent, ExtentKey, Lookup, PageCache};
use rand::random_range;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_BYTES: usize = 4291;
const ROWS_PER_EXTENT: u64 = 240;
const EXTENT_COUNT: u64 = 4000;
const DURATION: Duration = Duration::from_secs(3);

#[tokio::main(worker_threads = 8)]
async fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("disk") => measure_disk(true).await,
        Some("pread") => measure_disk(false).await,
        Some("restart") => measure_restart().await,
        Some("churn") => measure_churn().await,
        _ => measure_ram().await,
    }
}

/// Rows follow a power law with `skew`, and popular ones are scattered over the extents.
fn generate_fetch(skew: f64) -> [(ExtentKey, u32); 10] {
    let row_count = EXTENT_COUNT * ROWS_PER_EXTENT;
    std::array::from_fn(|_| {
        let rank = (1.0 + rand::random::<f64>() * ((row_count as f64).powf(1.0 - skew) - 1.0))
            .powf(1.0 / (1.0 - skew));
        let row = rank as u64 * 2_654_435_761 % row_count;
        (ExtentKey((row / ROWS_PER_EXTENT).into()), (row % ROWS_PER_EXTENT) as u32)
    })
}

async fn load_cache(config: CacheConfig) -> Arc<PageCache> {
    let (cache, started_at) = (PageCache::open(config).await.unwrap(), Instant::now());
    let data: Bytes =
        (0..ROW_BYTES * ROWS_PER_EXTENT as usize).map(|_| rand::random::<u8>()).collect();
    for number in 0..EXTENT_COUNT {
        let extent = Extent::from_chunks(data.clone(), ROW_BYTES);
        cache.insert_with_backpressure(ExtentKey(number.into()), extent, Admission::Normal).await;
    }
    cache.flush().await;
    println!(
        "loaded at {:.0} MB/s",
        EXTENT_COUNT as f64 * data.len() as f64 / 1e6 / started_at.elapsed().as_secs_f64()
    );
    cache
}

/// Times the lookups of each fetch, then copies its rows so that the CPU's caches are as cold as
/// in a server.
async fn measure_ram() {
    let cache = load_cache(CacheConfig { memory_bytes: 6 << 30, ..Default::default() }).await;
    for (thread_count, is_batched) in [(1, false), (1, true), (8, false), (8, true)] {
        let run_fetches = || {
            let (started_at, mut lookup_time, mut fetch_count) =
                (Instant::now(), Duration::ZERO, 0);
            let (mut lookups, mut reply) = (Vec::new(), Vec::new());
            while started_at.elapsed() < DURATION {
                let (requests, lookup_started_at) = (generate_fetch(0.9), Instant::now());
                lookups.clear();
                if is_batched {
                    cache.get_records(&requests, |_, lookup| lookups.push(lookup));
                } else {
                    lookups.extend(requests.map(|(key, index)| cache.get_record(key, index)));
                }
                lookup_time += lookup_started_at.elapsed();
                fetch_count += 1;
                reply.clear();
                for lookup in &lookups {
                    let Lookup::Hit(row) = lookup else { panic!("a row is not in RAM") };
                    reply.extend_from_slice(row);
                }
                black_box(&reply);
            }
            lookup_time / fetch_count
        };
        let total_time: Duration = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_fetches)).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).sum()
        });
        println!(
            "{thread_count} threads, batched {is_batched}: {:?} of lookups a fetch",
            total_time / thread_count
        );
    }
}

/// Inserts and removes extents of 1 to 240 rows, and compares the resident memory with the budget.
async fn measure_churn() {
    let cache =
        PageCache::open(CacheConfig { memory_bytes: 1 << 30, ..Default::default() }).await.unwrap();
    let started_at = Instant::now();
    let run_inserts = || {
        while started_at.elapsed() < 3 * DURATION {
            let row_count =
                if rand::random_bool(0.02) { ROWS_PER_EXTENT as usize } else { random_range(1..8) };
            let extent = Extent::from_chunks(vec![1; row_count * ROW_BYTES].into(), ROW_BYTES);
            let [inserted, removed, read] =
                [(); 3].map(|()| ExtentKey(random_range(..100_000u128)));
            cache.insert(inserted, extent, Admission::Normal);
            cache.remove(removed);
            black_box(cache.get_record(read, 0));
        }
    };
    std::thread::scope(|scope| (0..4).for_each(|_| drop(scope.spawn(run_inserts))));
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    println!(
        "budget 1048576 kB, {}",
        status.lines().find(|line| line.starts_with("VmHWM")).unwrap()
    );
    println!("{:?}", cache.get_statistics());
}

async fn measure_disk(use_io_uring: bool) {
    let directory = tempfile::tempdir().unwrap();
    let config = CacheConfig {
        memory_bytes: 400 << 20,
        disk_bytes: 5 << 30,
        directory: directory.path().into(),
        use_io_uring,
    };
    let cache = load_cache(config).await;
    for (skew, concurrency) in [(0.0, 1), (0.0, 32), (0.9, 32), (0.9, 32)] {
        let (before, cpu_before_s, started_at) =
            (cache.get_statistics(), get_cpu_s(), Instant::now());
        let tasks = (0..concurrency).map(|_| {
            let cache = cache.clone();
            tokio::spawn(async move {
                let mut fetch_count = 0;
                while started_at.elapsed() < DURATION {
                    assert!(
                        cache.read_records(&generate_fetch(skew)).await.iter().all(Option::is_some)
                    );
                    fetch_count += 1;
                }
                fetch_count
            })
        });
        let fetch_count =
            f64::from(futures::future::try_join_all(tasks).await.unwrap().into_iter().sum::<u32>());
        let read_count = (cache.get_statistics().disk_read_count - before.disk_read_count) as f64;
        println!(
            "skew {skew}, {concurrency} in flight: {:.0} fetches/s, {:.0} reads/s, {:.1}% from RAM, {:.1} us of CPU a read",
            fetch_count / DURATION.as_secs_f64(),
            read_count / DURATION.as_secs_f64(),
            100.0 - 10.0 * read_count / fetch_count,
            (get_cpu_s() - cpu_before_s) * 1e6 / read_count,
        );
    }
}

/// Opens a disk tier that holds the extents of many small tables.
async fn measure_restart() {
    const SMALL_EXTENT_COUNT: u128 = 500_000;
    let directory = tempfile::tempdir().unwrap();
    let config = CacheConfig {
        disk_bytes: 3 << 30,
        directory: directory.path().into(),
        ..Default::default()
    };
    let cache = PageCache::open(config.clone()).await.unwrap();
    let extent = Extent::from_chunks(vec![1; 3200].into(), 50);
    for key in (0..SMALL_EXTENT_COUNT).map(ExtentKey) {
        cache.insert_with_backpressure(key, extent.clone(), Admission::SecondCopy).await;
    }
    cache.flush().await;
    drop(cache);
    let started_at = Instant::now();
    let cache = PageCache::open(config).await.unwrap();
    let duration = started_at.elapsed();
    let found_count = (0..SMALL_EXTENT_COUNT).filter(|key| cache.contains(ExtentKey(*key))).count();
    println!("found {found_count} of {SMALL_EXTENT_COUNT} extents in {duration:?}");
}

/// The user and system time of this process, counted in ticks of 10 ms.
fn get_cpu_s() -> f64 {
    let fields = std::fs::read_to_string("/proc/self/stat").unwrap();
    fields.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}
