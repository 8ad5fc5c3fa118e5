//! The memory and restart time of a voter. One table's row ids and lineage are computed by playing
//! the sample workloads' small commits on a model, and each table is registered with a copy of them.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bytes::Bytes;

use pennon_core::{
    Deletions, Fragment, FragmentId, FragmentState, Lineage, NodeId, RowId, TableId, TableName,
    TableState, Version,
};
use pennon_proto::catalog::{Command, Registration};
use tokio::time::{Instant, sleep};

use crate::{
    commits::{build_definition, build_files},
    voters::{Voters, connect_client},
};

/// What compaction makes of 4.3 KB rows.
const ROWS_PER_FRAGMENT: usize = 30_000;
/// Compaction rewrites an idle fragment once this share of its rows is deleted.
const MAX_DELETED_SHARE: f64 = 0.1;

#[derive(clap::Args, Clone, Copy)]
pub struct Options {
    #[arg(long, default_value_t = 3_000_000_000)]
    row_count: u64,
    #[arg(long, default_value_t = 2400)]
    table_count: u64,
    /// The share of commits that upsert random rows. A fifth as many delete, and the rest append.
    #[arg(long, default_value_t = 0.25)]
    upsert_share: f64,
}

/// One written copy of a row.
#[derive(Clone, Copy)]
struct RowWrite {
    row_id: RowId,
    created_at: Version,
    updated_at: Version,
    is_live: bool,
}

/// The writes in commit order, and the last version.
fn simulate_commits(live_row_count: usize, upsert_share: f64) -> (Vec<RowWrite>, Version) {
    let (mut writes, mut live_indexes) = (Vec::<RowWrite>::new(), Vec::new());
    let (mut version, mut next_row_id) = (Version::FIRST, 0);
    while live_indexes.len() < live_row_count {
        version = version.get_next();
        let row_count = match rand::random_range(0..100) {
            0..50 => 1,
            50..95 => rand::random_range(2..=8),
            _ => rand::random_range(9..=41),
        };
        let operation: f64 = rand::random();
        for _ in 0..row_count {
            let mut write = RowWrite {
                row_id: RowId(next_row_id),
                created_at: version,
                updated_at: version,
                is_live: true,
            };
            if operation >= 1.2 * upsert_share || live_indexes.is_empty() {
                next_row_id += 1;
            } else {
                let old_index: usize =
                    live_indexes.swap_remove(rand::random_range(0..live_indexes.len()));
                write = RowWrite { updated_at: version, ..writes[old_index] };
                writes[old_index].is_live = false;
                if operation >= upsert_share {
                    continue;
                }
            }
            live_indexes.push(writes.len());
            writes.push(write);
        }
    }
    (writes, version)
}

fn build_table_state(options: Options) -> TableState {
    let (writes, version) =
        simulate_commits((options.row_count / options.table_count) as usize, options.upsert_share);
    let mut state = TableState {
        version,
        definition: build_definition(),
        ..TableState::new_uncommitted(TableId(0))
    };
    for (id, writes) in (0..).map(FragmentId).zip(writes.chunks(ROWS_PER_FRAGMENT)) {
        let mut rows = writes.to_vec();
        if rows.iter().filter(|row| !row.is_live).count() as f64
            > MAX_DELETED_SHARE * rows.len() as f64
        {
            rows.retain(|row| row.is_live);
        }
        rows.sort_by_key(|row| row.row_id);
        let fragment = Arc::new(Fragment {
            id,
            physical_row_count: rows.len() as u32,
            files: build_files(0),
            row_ids: rows.iter().map(|row| row.row_id).collect(),
            lineage: Lineage {
                created_at: rows.iter().map(|row| row.created_at).collect(),
                last_updated_at: rows.iter().map(|row| row.updated_at).collect(),
            },
            lance_metadata: Bytes::new(),
        });
        let offsets =
            (0..).zip(&rows).filter(|(_, row)| !row.is_live).map(|(offset, _)| offset).collect();
        let deletions =
            Some(Arc::new(Deletions { offsets, version, lance_metadata: Bytes::new() }));
        state.fragments.insert(id, FragmentState { fragment, deletions });
        state.next_fragment_id = FragmentId(id.0 + 1);
    }
    state
}

pub async fn run(options: Options) -> Result<()> {
    let state = build_table_state(options);
    let mut voters = Voters::start(1, 4, Default::default()).await?;
    let client = connect_client(voters.get_client_config(), None).await?;
    let mut last_table_id = TableId::default();
    for index in 0..options.table_count {
        let registration = Registration {
            name: TableName { namespace: Vec::new(), name: format!("table-{index}") },
            location: format!("table-{index}.lance"),
            tagged_states: Vec::new(),
            oldest_state: state.clone(),
            deltas: Vec::new(),
            tags: Default::default(),
            properties: Default::default(),
            was_read_only: false,
        };
        last_table_id =
            client.execute(Command::RegisterTable(Box::new(registration))).await?.into_table()?.id;
    }
    client.execute(Command::Archive).await?;
    // A snapshot may be in progress, and its memory counts.
    sleep(Duration::from_secs(10)).await;
    let peak_memory_gb = voters.read_peak_memory_gb(NodeId(1))?;

    let killed_at = Instant::now();
    voters.restart().await?;
    let client = connect_client(voters.get_client_config(), None).await?;
    let restored_state = client.get_table_state(last_table_id, state.version).await?;
    let restart_s = killed_at.elapsed().as_secs_f64();
    ensure!(
        restored_state.fragments == state.fragments,
        "the restarted voter holds other fragments"
    );
    println!(
        "{} rows from {} commits in {} fragments: peak memory {peak_memory_gb:.2} GB; restart in {restart_s:.1} s with {:.2} GB",
        state.count_live_rows() * options.table_count,
        state.version.0 * options.table_count,
        client.get_status().await?.backlog.fragment_count,
        voters.read_peak_memory_gb(NodeId(1))?,
    );
    Ok(())
}
