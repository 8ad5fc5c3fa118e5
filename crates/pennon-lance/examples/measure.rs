//! Measures file encoding, manifests, and row pages against the Lance reader, on rows of 4.3 KB.
//!
//! `cargo run --release -p pennon-lance --example measure`

#[path = "../tests/lance/fixture.rs"]
mod fixture;

use std::{
    hint::black_box,
    ops::Range,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use arrow::datatypes::Schema;
use bytes::Bytes;
use fixture::{MemoryFile, build_rows, write_fragment};
use nix::{
    sys::resource::{UsageWho, getrusage},
    sys::time::TimeValLike,
};
use pennon_core::{layout::FileNamer, *};
use pennon_lance::*;
use pennon_rows::RowCodec;
use xxhash_rust::xxh3::xxh3_64;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ROW_COUNT: u32 = 100_000;

/// Counts all threads, because Lance encodes and decodes on its own pool.
fn get_cpu_time_us() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    (usage.user_time() + usage.system_time()).num_microseconds() as f64
}

/// Repeats `operation` for a second, and prints the mean cost of one call.
async fn measure<T>(name: &str, mut operation: impl AsyncFnMut(u64) -> T) {
    let (start, start_cpu_us) = (Instant::now(), get_cpu_time_us());
    let mut call_count = 0;
    while start.elapsed() < Duration::from_secs(1) {
        black_box(operation(call_count).await);
        call_count += 1;
    }
    let wall_us = start.elapsed().as_secs_f64() * 1e6 / call_count as f64;
    let cpu_us = (get_cpu_time_us() - start_cpu_us) / call_count as f64;
    println!("{name:<52} {cpu_us:>10.1} µs CPU {wall_us:>10.1} µs wall");
}

/// Answers each read after a delay, so that the elapsed time counts sequential round trips.
struct SlowFile(Arc<MemoryFile>);

const ROUND_TRIP: Duration = Duration::from_millis(50);

#[async_trait::async_trait]
impl FileSource for SlowFile {
    fn get_table_id(&self) -> TableId {
        self.0.get_table_id()
    }

    async fn read_range(&self, file: &DataFile, range: Range<u64>) -> Result<Bytes> {
        tokio::time::sleep(ROUND_TRIP).await;
        self.0.read_range(file, range).await
    }
}

fn draw_offsets(seed: u64) -> [u32; 10] {
    std::array::from_fn(|index| {
        xxh3_64(&(seed * 10 + index as u64).to_le_bytes()) as u32 % ROW_COUNT
    })
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let rows = build_rows(0..ROW_COUNT.into());
    let build_schema = |compression: &str| {
        let metadata = [("lance-encoding:compression".to_owned(), compression.to_owned())];
        let mut fields: Vec<_> =
            rows.schema().fields().iter().map(|field| (**field).clone()).collect();
        fields[2..].iter_mut().for_each(|field| field.set_metadata(metadata.clone().into()));
        TableSchema::new(&build_definition(&Schema::new(fields), Some("id")).unwrap()).unwrap()
    };
    for row_count in [1, 10, 41, 200, 1000, 16_000] {
        let (schema, batches) = (build_schema("none"), [rows.slice(0, row_count)]);
        let name = format!("encode_file: {row_count} rows");
        measure(&name, async |_| encode_file(&schema, &batches).await.unwrap()).await;
        for compression in ["none", "fsst"] {
            let schema = build_schema(compression);
            let encode = async |_| {
                let mut encoder = FileEncoder::new(&schema).unwrap();
                let chunks = encoder.write_batch(&batches[0]).await.unwrap();
                [chunks, encoder.finish().await.unwrap().0]
                    .iter()
                    .flatten()
                    .map(|chunk| chunk.len())
                    .sum::<usize>()
            };
            measure(
                &format!("  Lance writer, compression {compression}: {} B", encode(0).await),
                encode,
            )
            .await;
        }
    }

    let schema = build_schema("none");
    let (fragment, source) = write_fragment(&schema, &rows).await;
    for (name, offsets) in [("first", 1000..1240), ("later", 60_000..60_240)] {
        let (start, slow_source) = (Instant::now(), Arc::new(SlowFile(source.clone())));
        read_fragment(&schema, &fragment, offsets, None, slow_source).await.unwrap();
        let round_trip_count = start.elapsed().div_duration_f64(ROUND_TRIP).floor();
        let read_count = source.read_count.swap(0, Ordering::Relaxed);
        println!(
            "{name} 1 MiB extent of a file: {read_count} reads in {round_trip_count} round trips"
        );
    }
    measure("Lance reader: 10 random rows to Arrow", async |seed| {
        let offsets = draw_offsets(seed);
        take_fragment_rows(&schema, &fragment, &offsets, None, source.clone()).await.unwrap()
    })
    .await;
    measure("Lance reader: 240 consecutive rows (1 MiB)", async |seed| {
        let start = draw_offsets(seed)[0] / 2;
        read_fragment(&schema, &fragment, start..start + 240, None, source.clone()).await.unwrap()
    })
    .await;

    for fragment_count in [100, 1000, 10_000] {
        let mut state = TableState::new_uncommitted(TableId(1));
        state.definition = build_definition(&rows.schema(), Some("id")).unwrap().into();
        let mut fragment = fragment.clone();
        fragment.files[0].location =
            FileLocation::Shared { object_id: Default::default(), offset: 0 };
        fragment.lineage.created_at.push_run(Version(1), ROW_COUNT);
        fragment.lineage.last_updated_at.push_run(Version(1), ROW_COUNT);
        for id in (0..fragment_count).map(FragmentId) {
            let fragment = Fragment { id, ..fragment.clone() }.into();
            state.fragments.insert(id, FragmentState { fragment, deletions: None });
        }
        let namer = FileNamer::new("secret", TableId(1));
        let generate = async |_| generate_manifest(&state, None, &namer).unwrap().len();
        measure(
            &format!("manifest of {fragment_count} fragments: {} B", generate(0).await),
            generate,
        )
        .await;
    }

    let codec = RowCodec::new(rows.schema()).unwrap();
    let pages = codec.encode_batch(&rows).unwrap();
    let gather_rows = |seed| draw_offsets(seed).map(|offset| pages.get_row(offset as usize));
    measure("row pages: encode 240 rows", async |_| codec.encode_batch(&rows.slice(0, 240))).await;
    measure("row pages: 10 random rows to a reply", async |seed| gather_rows(seed).concat()).await;
    measure("row pages: 10 random rows to Arrow", async |seed| {
        codec.decode_rows(&gather_rows(seed))
    })
    .await;
    measure("a received reply of 10 rows to Arrow", async |_| codec.decode_rows(&gather_rows(0)))
        .await;
}
