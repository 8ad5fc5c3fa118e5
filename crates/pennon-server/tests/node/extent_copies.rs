//! Copies of cached extents between two nodes.

use std::time::Duration;

use futures::future::join_all;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_server::{CopyOptions, ExtentCopy};

use crate::cluster::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_copies_bring_every_cached_extent_although_their_estimates_are_too_low() {
    let cluster = Cluster::start().await;
    let [source, destination] = [0, 1].map(|index| cluster.get_node(NODE_IDS[index]));
    wait_until(|| destination.cluster.catalog.get_metadata().cache_nodes.len() == NODE_IDS.len())
        .await;
    // The source lacks every seventh extent.
    let build_extent = |number: u32| {
        let size_bytes = if number.is_multiple_of(50) { 900_000 } else { 400 };
        let data = number.to_le_bytes().repeat(size_bytes / 4);
        (number % 7 != 3).then(|| Extent::from_chunks(data.into(), 100))
    };
    let (numbers, admission) = (0..700u32, Admission::Normal);
    let get_key = |number: u32| ExtentKey(number.into());
    for number in numbers.clone() {
        let Some(extent) = build_extent(number) else { continue };
        source.pages.cache.insert_with_backpressure(get_key(number), extent, admission).await;
    }

    let build_copy = |number| ExtentCopy { key: get_key(number), estimated_bytes: 1, admission };
    let copies: Vec<_> = numbers.clone().map(build_copy).collect();
    let (source_id, options) = (source.cluster.info.id, CopyOptions::default());
    // As the warmer does, it repeats a copy whose source has missed a ping on a busy machine.
    let copy_table = async |copies| {
        while let Err(error) = destination.pages.copy_extents(source_id, copies, options).await {
            assert!(error.message.contains("answer"), "{error}");
            assert!(!error.message.contains("a reply answers"), "{error}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let copy_tables = join_all(copies.chunks(5).map(copy_table));
    tokio::time::timeout(Duration::from_secs(60), copy_tables).await.unwrap();

    for number in numbers {
        let extent = destination.pages.cache.get_extent(get_key(number)).await;
        assert!(extent == build_extent(number), "extent {number}");
    }
}
