//! Decides how one index gets its unindexed rows.
//!
//! Each build adds a segment, and merges the newest ones so that their sizes fall geometrically.
//! A table of n rows then has O(log n) segments, and a row is rewritten O(log n) times.

use pennon_core::{IndexRequest, IndexSummary, SegmentSummary};
use serde::Serialize;

/// A segment joins a merge unless it is over this many times larger than the newer ones together.
const SIZE_RATIO: u64 = 4;
/// Lance merges a chosen set of these segments. Its `optimize_indices` would rewrite every segment
/// that has a deleted row.
const MERGEABLE_TYPES: [&str; 4] = ["BTREE", "BITMAP", "INVERTED", "BLOOMFILTER"];
/// A scan replaces a merge of these. Lance 15 would keep the old values of a replaced column in the
/// first two, and refuses an `NGRAM` segment that covers a removed fragment.
const SCANNED_TYPES: [&str; 3] = ["LABEL_LIST", "ZONEMAP", "NGRAM"];

/// One commit of a worker.
#[derive(Debug, PartialEq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Step {
    Create {
        request: IndexRequest,
    },
    /// Builds a segment of the unindexed rows and the newest `merge_count` segments.
    Append {
        merge_count: usize,
    },
    Merge {
        segments: Vec<SegmentSummary>,
    },
    /// Builds one segment from the rows that `segments` cover, and replaces them.
    Rescan {
        segments: Vec<SegmentSummary>,
    },
    /// Builds a vector index again, with a new model.
    Retrain,
}

/// How many of the newest `segments` to merge with `row_count` newer rows.
fn count_merged_segments(segments: &[&SegmentSummary], mut row_count: u64) -> usize {
    let is_merged = |segment: &&&SegmentSummary| {
        let is_small = segment.live_row_count <= SIZE_RATIO * row_count;
        row_count += segment.live_row_count;
        is_small
    };
    segments.iter().rev().take_while(is_merged).count()
}

impl Step {
    /// Whether it replaces the whole index.
    pub fn is_rebuild(&self) -> bool {
        matches!(self, Self::Create { .. } | Self::Retrain)
    }
}

pub fn plan_steps(index: &IndexSummary, may_retrain: bool) -> Vec<Step> {
    if let Some(request) = &index.request {
        return vec![Step::Create { request: request.clone() }];
    }
    let segments: Vec<_> = index.segments.iter().filter(|it| it.live_row_count > 0).collect();
    if segments.iter().any(|segment| segment.has_unmasked_entries) {
        let segments = segments.into_iter().filter(|it| it.has_unmasked_entries).cloned().collect();
        return vec![Step::Rescan { segments }, Step::Append { merge_count: 0 }];
    }
    // A merge or a retraining that keeps failing must not keep new rows out of the index.
    if index.failure_count % 2 == 1 {
        return vec![Step::Append { merge_count: 0 }];
    }
    let new_row_count = index.unindexed_row_count;
    if index.index_type == "VECTOR" {
        // The oldest segments are never merged, so they hold the rows that the model was trained on.
        let trained_version = segments.first().map(|segment| segment.dataset_version);
        let (trained_segments, later_segments) = segments.split_at(
            segments.iter().take_while(|it| Some(it.dataset_version) == trained_version).count(),
        );
        let trained_row_count: u64 = trained_segments.iter().map(|it| it.live_row_count).sum();
        if segments.is_empty() && !may_retrain {
            return Vec::new();
        }
        if may_retrain && 2 * trained_row_count <= index.count_indexed_rows() + new_row_count {
            return vec![Step::Retrain];
        }
        return vec![Step::Append {
            merge_count: count_merged_segments(later_segments, new_row_count),
        }];
    }
    let is_scanned = SCANNED_TYPES.contains(&index.index_type.as_str());
    if !is_scanned && !MERGEABLE_TYPES.contains(&index.index_type.as_str()) {
        return vec![Step::Append { merge_count: count_merged_segments(&segments, new_row_count) }];
    }
    let mut steps = Vec::new();
    if let Some((newest, older)) = segments.split_last()
        && let older_count @ 1.. = count_merged_segments(older, newest.live_row_count)
    {
        let segments = segments[older.len() - older_count..].iter().copied().cloned().collect();
        steps.push(if is_scanned { Step::Rescan { segments } } else { Step::Merge { segments } });
    }
    steps.push(Step::Append { merge_count: 0 });
    steps
}

#[cfg(test)]
mod tests {
    use pennon_core::Version;

    use super::*;

    fn build_index(index_type: &str, row_counts: &[u64], unindexed_row_count: u64) -> IndexSummary {
        let build_segment = |(version, &live_row_count)| SegmentSummary {
            live_row_count,
            dataset_version: Version(version),
            ..Default::default()
        };
        IndexSummary {
            name: "index".into(),
            columns: Vec::new(),
            index_type: index_type.into(),
            request: None,
            segments: (1..).zip(row_counts).map(build_segment).collect(),
            unindexed_row_count,
            failure_count: 0,
            error: None,
        }
    }

    #[test]
    fn vector_index_keeps_its_trained_segment_until_the_table_has_doubled() {
        let plan =
            |row_counts, new_count| plan_steps(&build_index("VECTOR", row_counts, new_count), true);
        assert_eq!(plan(&[1000, 500, 0, 30], 10), [Step::Append { merge_count: 1 }]);
        assert_eq!(plan(&[1000, 500, 400], 99), [Step::Append { merge_count: 0 }]);
        assert_eq!(plan(&[1000, 500, 300], 199), [Step::Append { merge_count: 2 }]);
        assert_eq!(plan(&[1000, 500, 300], 200), [Step::Retrain]);
    }

    #[test]
    fn segment_with_unmasked_entries_is_rescanned_before_each_append() {
        let mut index = build_index("INVERTED", &[10_000, 300, 100], 10);
        (index.segments[0].has_unmasked_entries, index.failure_count) = (true, 1);
        let rescan = Step::Rescan { segments: index.segments[..1].to_vec() };
        assert_eq!(plan_steps(&index, true), [rescan, Step::Append { merge_count: 0 }]);
    }

    #[test]
    fn scalar_index_merges_only_its_small_segments_and_appends_after_a_failure() {
        let mut index = build_index("INVERTED", &[10_000, 300, 100], 10);
        let merge = Step::Merge { segments: index.segments[1..].to_vec() };
        assert_eq!(plan_steps(&index, true), [merge, Step::Append { merge_count: 0 }]);
        index.failure_count = 1;
        assert_eq!(plan_steps(&index, true), [Step::Append { merge_count: 0 }]);
    }
}
