//! The workload format of `workloads/README.md`.

mod events;
mod validation;
mod weighted_list;

use std::path::Path;

use anyhow::{Context, Result};
pub use events::{Action, Event};
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
pub use weighted_list::{IntegerRange, VersionChoice, WeightedList};

/// The version retention that `workloads/README.md` prescribes.
const RETENTION_S: u64 = 120;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    pub seed: u64,
    pub warmup_s: f64,
    pub duration_s: f64,
    pub cluster: Cluster,
    pub data: Data,
    pub read: Read,
    pub write: Write,
    pub cache: Cache,
    pub store: Store,
    #[serde(rename = "event")]
    pub events: Vec<Event>,
    pub pass: Pass,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cluster {
    pub cache_nodes: Option<usize>,
    pub catalog_nodes: Option<usize>,
    pub zones: usize,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Data {
    pub tables: u32,
    pub rows: u64,
    pub size_skew: f64,
    pub vector_dims: u32,
    pub text_bytes: WeightedList<IntegerRange>,
    pub metadata_bytes: u16,
    pub rows_per_fragment: u64,
    pub scattered_keys: bool,
}

impl Data {
    /// The primary key of an id is their product, modulo 2^64. The multiplier is odd, so keys are distinct.
    pub fn get_key_multiplier(&self) -> u64 {
        if self.scattered_keys { 0x9E37_79B9_7F4A_7C15 } else { 1 }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Read {
    pub rate: f64,
    pub burst_ms: f64,
    pub connections: u64,
    pub pipelining: bool,
    pub table_skew: f64,
    pub hot_table_share: f64,
    pub row_skew: f64,
    pub recent_share: f64,
    pub drift_rate: f64,
    pub k: WeightedList<IntegerRange>,
    pub columns: WeightedList<Columns>,
    pub version: WeightedList<VersionChoice>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Write {
    pub rate: f64,
    pub burst_ms: f64,
    pub writers: u64,
    pub table_skew: f64,
    pub hot_table_share: f64,
    pub mix: WeightedList<Operation>,
    pub rows_per_commit: WeightedList<IntegerRange>,
    pub key_overlap: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Cache {
    pub ram_ratio: f64,
    pub disk_ratio: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Store {
    pub latency_ms: [f64; 2],
    pub rate_limit: [f64; 2],
    pub error_rate: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Pass {
    pub fetch_p99_ms: f64,
    pub commit_p99_ms: f64,
    pub commit_max_ms: f64,
    pub store_gets_per_s: f64,
    pub recovery_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Columns {
    All,
    /// `text` and `metadata`.
    Text,
    Vector,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Append,
    Upsert,
    Delete,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            seed: 1,
            warmup_s: 10.0,
            duration_s: 60.0,
            cluster: Cluster::default(),
            data: Data::default(),
            read: Read::default(),
            write: Write::default(),
            cache: Cache::default(),
            store: Store::default(),
            events: Vec::new(),
            pass: Pass::default(),
        }
    }
}

impl Default for Cluster {
    fn default() -> Self {
        Self { cache_nodes: None, catalog_nodes: None, zones: 1 }
    }
}

impl Default for Data {
    fn default() -> Self {
        Self {
            tables: 2400,
            rows: 1_000_000,
            size_skew: 0.8,
            vector_dims: 768,
            text_bytes: WeightedList::parse_default(
                "[[[64, 511], 50], [[512, 2047], 42], [[2048, 8191], 8]]",
            ),
            metadata_bytes: 128,
            rows_per_fragment: 4096,
            scattered_keys: false,
        }
    }
}

impl Default for Read {
    fn default() -> Self {
        Self {
            rate: 1000.0,
            burst_ms: 0.0,
            connections: 100,
            pipelining: true,
            table_skew: 1.0,
            hot_table_share: 0.0,
            row_skew: 0.9,
            recent_share: 0.2,
            drift_rate: 0.0,
            k: WeightedList::parse_default("10"),
            columns: WeightedList::parse_default(r#""all""#),
            version: WeightedList::parse_default(r#"[["latest", 50], [0, 50]]"#),
        }
    }
}

impl Default for Write {
    fn default() -> Self {
        Self {
            rate: 20.0,
            burst_ms: 0.0,
            writers: 300,
            table_skew: 0.8,
            hot_table_share: 0.0,
            mix: WeightedList::parse_default(r#"[["append", 70], ["upsert", 25], ["delete", 5]]"#),
            rows_per_commit: WeightedList::parse_default("[[1, 50], [[2, 8], 45], [[9, 41], 5]]"),
            key_overlap: 0.01,
        }
    }
}

impl Default for Cache {
    fn default() -> Self {
        Self { ram_ratio: 1.5, disk_ratio: 0.0 }
    }
}

impl Default for Store {
    fn default() -> Self {
        Self { latency_ms: [40.0, 90.0], rate_limit: [22_000.0, 14_000.0], error_rate: 0.001 }
    }
}

impl Default for Pass {
    fn default() -> Self {
        Self {
            fetch_p99_ms: 15.0,
            commit_p99_ms: 500.0,
            commit_max_ms: 5000.0,
            store_gets_per_s: f64::INFINITY,
            recovery_s: 0.0,
        }
    }
}

/// Splits `KEY=VALUE`. A value that is not TOML is a string.
pub fn parse_assignment(assignment: &str) -> Result<(&str, Value)> {
    let (key, text) = assignment
        .split_once('=')
        .with_context(|| format!("expected KEY=VALUE, found `{assignment}`"))?;
    Ok((key.trim(), text.trim().parse().unwrap_or_else(|_| Value::from(text.trim()))))
}

/// A path into a list of tables, such as `event.0.value`, has an index. Without one it sets the key
/// in every table.
fn set_value(document: &mut Table, path: &str, value: Value) -> Result<()> {
    let Some((section, key)) = path.split_once('.') else {
        document.insert(path.to_owned(), value);
        return Ok(());
    };
    let (targets, key) =
        match (document.entry(section).or_insert(Table::new().into()), key.split_once('.')) {
            (Value::Array(items), Some((index, key))) => {
                let item = index.parse().ok().and_then(|index: usize| items.get_mut(index));
                (
                    std::slice::from_mut(
                        item.with_context(|| format!("there is no {section} {index}"))?,
                    ),
                    key,
                )
            }
            (Value::Array(items), None) => (items.as_mut_slice(), key),
            (table, _) => (std::slice::from_mut(table), key),
        };
    for target in targets {
        let table = target.as_table_mut().with_context(|| format!("`{section}` is not a table"))?;
        table.insert(key.to_owned(), value.clone());
    }
    Ok(())
}

/// A workload file after its overrides, in the form that is sent to workers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkloadSource(pub String);

impl WorkloadSource {
    pub fn read_file(path: &Path, assignments: &[String]) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the workload {}", path.display()))?;
        Self(text).apply_overrides(assignments)
    }

    /// Applies assignments such as `read.rate=5000`.
    pub fn apply_overrides(&self, assignments: &[String]) -> Result<Self> {
        let mut document: Table = self.0.parse().context("the workload is not valid TOML")?;
        for assignment in assignments {
            let (path, value) = parse_assignment(assignment)?;
            set_value(&mut document, path, value)
                .with_context(|| format!("cannot set `{path}`"))?;
        }
        Ok(Self(document.to_string()))
    }

    pub fn parse_workload(&self) -> Result<Workload> {
        let workload: Workload = toml::from_str(&self.0).context("invalid workload")?;
        validation::validate_workload(&workload).context("invalid workload")?;
        Ok(workload)
    }
}

/// Times are seconds on the run clock, which starts at 0 with the warm-up.
impl Workload {
    pub fn get_end_s(&self) -> f64 {
        self.warmup_s + self.duration_s
    }

    pub fn get_max_pin_age_s(&self) -> f64 {
        let ages = self.read.version.iter_entries().map(|choice| match choice {
            VersionChoice::Latest => 0,
            VersionChoice::Age(range) => range.high,
        });
        ages.max().unwrap_or(0) as f64
    }

    pub fn get_retention_s(&self) -> u64 {
        RETENTION_S.max(self.get_max_pin_age_s() as u64 + 20)
    }

    pub fn get_mean_row_bytes(&self) -> f64 {
        let fixed_bytes =
            4 * self.data.vector_dims as usize + usize::from(self.data.metadata_bytes);
        fixed_bytes as f64 + self.data.text_bytes.compute_mean(IntegerRange::get_mean)
    }

    /// D: the bytes loaded plus those expected to be appended or upserted.
    pub fn get_data_bytes(&self) -> f64 {
        let rate_events = self.events.iter().filter(|event| event.action == Action::WriteRate);
        let extra_s = rate_events.map(|event| {
            let interval = self.get_event_interval(event);
            (interval.end.min(self.get_end_s()) - interval.start).max(0.0) * (event.value - 1.0)
        });
        let commit_count = self.write.rate * (self.get_end_s() + extra_s.sum::<f64>());
        let writing_share =
            self.write.mix.compute_mean(|operation| f64::from(operation != Operation::Delete));
        let rows_per_commit = self.write.rows_per_commit.compute_mean(IntegerRange::get_mean);
        let row_count = self.data.rows as f64 + commit_count * writing_share * rows_per_commit;
        self.get_mean_row_bytes() * row_count
    }

    pub fn get_ram_budget_bytes(&self) -> u64 {
        let overhead_bytes = (1 << 30) + (32 << 10) * self.read.connections;
        (self.cache.ram_ratio * self.get_data_bytes()) as u64 + overhead_bytes
    }

    pub fn get_disk_budget_bytes(&self) -> u64 {
        (self.cache.disk_ratio * self.get_data_bytes()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_error(text: &str) -> String {
        format!("{:#}", WorkloadSource(text.into()).parse_workload().unwrap_err())
    }

    #[test]
    fn every_sample_workload_parses() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
        let paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
        let paths: Vec<_> = paths.filter(|path| path.extension().unwrap() == "toml").collect();
        assert!(!paths.is_empty());
        for path in paths {
            WorkloadSource::read_file(&path, &[]).unwrap().parse_workload().unwrap();
        }
    }

    #[test]
    fn defaults_have_the_documented_means() {
        let workload = Workload::default();
        assert_eq!(workload.get_mean_row_bytes().round(), 4291.0);
        assert_eq!(workload.write.rows_per_commit.compute_mean(IntegerRange::get_mean), 4.0);
    }

    #[test]
    fn invalid_workloads_name_the_cause() {
        assert!(get_error("[read]\nrat = 1").contains("unknown field `rat`"));
        assert!(get_error("[read]\nk = [[[5, 2], 1]]").contains("is empty"));
        assert!(get_error("[read]\ncolumns = \"id\"").contains("unknown variant `id`"));
        assert!(get_error("[read]\nrecent_share = 2").contains("read.recent_share"));
        assert!(get_error("[data]\nrows = 10").contains("64 rows"));
        let event = "[[event]]\nat_s = 1\naction = \"kill_cache\"\n";
        assert!(get_error(&event.repeat(2)).contains("overlap"));
        assert!(get_error("[cluster]\nzones = 0").contains("cluster.zones"));
        for (action, value) in [("slow_cache", 101.0), ("add_cache", 0.5), ("kill_zone", 2.0)] {
            let event = format!("event = [{{at_s = 1, action = '{action}', value = {value}}}]");
            assert!(get_error(&event).contains("value of event 0"));
        }
    }

    #[test]
    fn overrides_replace_values() {
        let assignments = ["seed=7", "read.rate=5", "read.columns=text"].map(String::from);
        let source = WorkloadSource("seed = 2".into()).apply_overrides(&assignments).unwrap();
        let workload = source.parse_workload().unwrap();
        assert_eq!((workload.seed, workload.read.rate), (7, 5.0));
        assert_eq!(workload.read.columns.pick_entry(0.5), Columns::Text);
    }

    #[test]
    fn override_sets_a_key_of_one_event_or_of_all() {
        let events =
            "event = [{at_s = 1, action = 'kill_cache'}, {at_s = 2, action = 'kill_leader'}]";
        let source = WorkloadSource(events.into());
        let assignments = ["event.degraded_s=1", "event.1.degraded_s=2"].map(String::from);
        let workload = source.apply_overrides(&assignments).unwrap().parse_workload().unwrap();
        assert!(workload.events.iter().map(|event| event.degraded_s).eq([Some(1), Some(2)]));
        assert!(source.apply_overrides(&["event.2.value=1".into()]).is_err());
    }
}
