//! `pennon top`: the busiest tables, and the load of each cache node.

use std::collections::BTreeMap;

use anyhow::Result;
use pennon_core::NodeId;
use pennon_proto::admin::{ActivityRates, NodeActivity};
use serde_json::json;

use super::{
    Target,
    output::{build_objects, print_json, print_line, print_rows},
};

const TABLE_COLUMNS: [&str; 6] =
    ["table", "fetches_per_s", "misses_per_s", "commits_per_s", "nodes", "table_id"];
const NODE_COLUMNS: [&str; 9] = [
    "node",
    "fetches_per_s",
    "misses_per_s",
    "cached_mib",
    "capacity_mib",
    "copied_mib",
    "uptime_s",
    "slow_disk_percent",
    "throttled",
];

#[derive(Default)]
struct TableTotal {
    name: String,
    rates: ActivityRates,
    /// Those that answered fetches.
    node_ids: Vec<NodeId>,
}

pub async fn print_top(target: &Target, limit: usize) -> Result<()> {
    let activities = target.connect().await?.measure_activity().await?;
    let mut totals = BTreeMap::<_, TableTotal>::new();
    for (node_id, activity) in &activities {
        for table in activity.iter().flat_map(|activity| &activity.tables) {
            let total = totals.entry(table.id).or_default();
            total.name.clone_from(&table.name);
            total.rates.fetches_per_s += table.rates.fetches_per_s;
            total.rates.misses_per_s += table.rates.misses_per_s;
            // Every node that follows the table sees each commit.
            total.rates.commits_per_s = total.rates.commits_per_s.max(table.rates.commits_per_s);
            total.node_ids.extend((table.rates.fetches_per_s > 0).then_some(node_id));
        }
    }
    let mut totals = Vec::from_iter(totals);
    totals.sort_by_key(|(_, total)| std::cmp::Reverse(total.rates.estimate_cost()));
    let table_rows =
        totals.into_iter().take(limit).map(|(id, TableTotal { name, rates, node_ids })| {
            let ActivityRates { fetches_per_s, misses_per_s, commits_per_s } = rates;
            [
                json!(name),
                json!(fetches_per_s),
                json!(misses_per_s),
                json!(commits_per_s),
                json!(node_ids),
                json!(id),
            ]
        });
    let node_rows = activities.iter().map(|(node_id, activity)| {
        let get_cell = |get: fn(&NodeActivity) -> u64| json!(activity.as_ref().map(get));
        [
            json!(node_id),
            get_cell(|it| it.fetches_per_s),
            get_cell(|it| it.misses_per_s),
            get_cell(|it| it.cached_bytes >> 20),
            get_cell(|it| it.capacity_bytes >> 20),
            get_cell(|it| it.copied_bytes >> 20),
            get_cell(|it| it.uptime_s),
            get_cell(|it| it.slow_disk_percent),
            json!(activity.as_ref().map(|it| &it.throttled_prefixes)),
        ]
    });
    if target.json {
        return print_json(&json!({
            "tables": build_objects(TABLE_COLUMNS, table_rows),
            "nodes": build_objects(NODE_COLUMNS, node_rows),
        }));
    }
    print_rows(target, TABLE_COLUMNS, table_rows)?;
    print_line("")?;
    print_rows(target, NODE_COLUMNS, node_rows)
}
