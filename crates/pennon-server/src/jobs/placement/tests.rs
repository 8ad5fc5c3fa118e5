use std::{sync::atomic::Ordering, time::Duration};

use pennon_core::RowId;
use tokio::time::sleep;

use super::*;
use crate::{pages::LoadOptions, test_node::*};

#[test]
fn placed_shards_include_those_being_warmed() {
    let (other, shards) = (NodeId(9), vec![vec![NODE_ID], vec![NodeId(9)], vec![NodeId(9)]]);
    let placement = TablePlacement {
        shards,
        warming_nodes: vec![(2, NODE_ID)],
        split_row_ids: vec![RowId(10), RowId(20)],
    };
    assert!(is_placed(&placement, NODE_ID));
    assert_eq!(list_placed_shards(&placement, NODE_ID), [0, 2].into());
    assert!(!is_placed(&TablePlacement::from_replicas(vec![other]), NODE_ID));
}

#[tokio::test]
async fn table_is_warm_while_it_is_placed_and_its_pages_go_when_it_moves() {
    let node = TestNode::start(&generate_texts(10, 10)).await;
    let TestNode { cluster, runtime, pages, tables, source, fragment_pages, .. } = &node;
    pages.load_row_extent(source, fragment_pages, 0, LoadOptions::DEMAND).await.unwrap();
    let placer = Placer {
        cluster: cluster.clone(),
        runtime: runtime.clone(),
        pages: pages.clone(),
        tables: tables.clone(),
        max_idle_table_count: 1,
        is_warm: Default::default(),
        is_cut_off_from_store: Default::default(),
    };
    let (table, key) =
        (tables.get_table(TABLE_ID).unwrap(), fragment_pages.layout.get_extent_key(0));
    let wait_until = async |is_placed: bool| {
        while (table.is_warm.load(Ordering::Relaxed), pages.cache.contains(key))
            != (is_placed, is_placed)
        {
            sleep(Duration::from_millis(5)).await;
        }
    };
    let move_table = async {
        wait_until(true).await;
        node.place_table(vec![NodeId(9)]);
        wait_until(false).await;
    };
    tokio::select! {
        () = run(Arc::new(placer)) => panic!("the placement job returned"),
        result = tokio::time::timeout(Duration::from_secs(60), move_table) => result.unwrap(),
    }
}
