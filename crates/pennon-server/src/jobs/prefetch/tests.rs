use pennon_core::{ErrorKind, FragmentId, Result, Version};
use pennon_proto::service::{PrefetchPlan, PrefetchReport, PrefetchRequest};
use pennon_store::Priority;

use super::Prefetcher;
use crate::test_node::*;

async fn run_plan(node: &TestNode, plan: PrefetchPlan) -> Result<PrefetchReport> {
    let TestNode { cluster, runtime, store, pages, tables, fetcher, .. } = node;
    let prefetcher = Prefetcher::new(
        cluster.clone(),
        runtime.clone(),
        store.clone(),
        pages.clone(),
        tables.clone(),
        fetcher.clone(),
    );
    let plan = PrefetchPlan { version: Some(Version::FIRST), ..plan };
    prefetcher.prefetch(PrefetchRequest { table_id: TABLE_ID, plan, wait_ms: 60_000 }).await
}

#[tokio::test]
async fn plan_of_one_column_caches_its_ranges_and_not_the_file() {
    let node = TestNode::start(&generate_texts(2000, 4000)).await;
    let plan = PrefetchPlan { columns: Some(vec!["id".into()]), ..Default::default() };
    let report = run_plan(&node, plan).await.unwrap();
    let size_bytes = node.fragment_pages.fragment.get_size_bytes();
    assert!(report.is_complete && report.cached_bytes == report.total_bytes);
    assert!((1..size_bytes / 10).contains(&report.total_bytes), "{report:?}");
    let (file, read_count) = (
        node.pages.resolve_object(TABLE_ID, &report.files[0].path, size_bytes),
        node.count_store_reads(),
    );
    for &(start, end) in &report.files[0].ranges {
        node.pages.read_stored_file(&file, start..end, Priority::Demand).await.unwrap();
    }
    assert_eq!(node.count_store_reads(), read_count);
}

#[tokio::test]
async fn plan_with_an_unknown_name_is_refused() {
    let node = TestNode::start(&generate_texts(10, 10)).await;
    for (plan, expected_kind) in [
        (
            PrefetchPlan { columns: Some(vec!["other".into()]), ..Default::default() },
            ErrorKind::ColumnNotFound,
        ),
        (
            PrefetchPlan { fragment_ids: Some(vec![FragmentId(1)]), ..Default::default() },
            ErrorKind::NotFound,
        ),
        (PrefetchPlan { index: Some("other".into()), ..Default::default() }, ErrorKind::NotFound),
    ] {
        assert_eq!(run_plan(&node, plan).await.unwrap_err().kind, expected_kind);
    }
}
