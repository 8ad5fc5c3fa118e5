//! What clients sent and got. Times are seconds on one monotonic clock.

use std::{collections::BTreeMap, ops::Range};

use pennon_core::{CommitResult, Error, ErrorKind, NodeId, Result, RowId, TransactionId, Version};
use pennon_proto::{catalog::VersionInfo, service::VersionSelector};

use crate::workload::Operation;

/// One transaction id, with every final answer that a copy of its request got.
#[derive(Clone, Debug)]
pub struct Write {
    /// Stored in each row that the write adds, and unique in the run.
    pub value: u64,
    pub transaction_id: TransactionId,
    pub operation: Operation,
    pub keys: Vec<u64>,
    pub base_version: Option<Version>,
    pub started_s: f64,
    /// With the time of arrival. Empty if the outcome is unknown.
    pub replies: Vec<(f64, Result<CommitResult>)>,
}

impl Write {
    /// The first acknowledgement, and its time.
    pub fn find_acknowledgement(&self) -> Option<(f64, &CommitResult)> {
        self.replies.iter().find_map(|(time_s, reply)| Some((*time_s, reply.as_ref().ok()?)))
    }

    /// The first answer that promises that the commit never lands, and its time.
    pub fn find_rejection(&self) -> Option<(f64, &Error)> {
        let mut errors = self
            .replies
            .iter()
            .filter_map(|(time_s, reply)| Some((*time_s, reply.as_ref().err()?)));
        errors.find(|(_, error)| is_rejection(error))
    }
}

pub fn is_rejection(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Conflict | ErrorKind::DuplicateKey | ErrorKind::Expired)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row {
    pub row_id: RowId,
    pub key: u64,
    pub value: u64,
    /// Whether the payload is the one that the key and the value determine.
    pub is_intact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Traffic,
    /// A tag or a lease retains the pinned version.
    Retained,
    /// The read after the last faults.
    Audit,
}

/// A read that got a final answer.
#[derive(Clone, Debug)]
pub struct Read {
    pub purpose: Purpose,
    pub selector: VersionSelector,
    pub keys: Vec<u64>,
    /// For a take: the row id that each key had in an earlier answer.
    pub row_ids: Option<Vec<RowId>>,
    /// `None` if the client library chose the node.
    pub node_id: Option<NodeId>,
    pub started_s: f64,
    pub finished_s: f64,
    pub answer: Result<(Version, Vec<Option<Row>>)>,
}

#[derive(Clone, Debug, Default)]
pub struct TableRecord {
    pub name: String,
    pub retention_s: u64,
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    /// Each version with every distinct entry that a version list gave for it.
    pub listed_versions: BTreeMap<Version, Vec<VersionInfo>>,
    /// Consecutive entries of a list that were not consecutive versions.
    pub list_gaps: Vec<Range<Version>>,
    /// The head and its row count, after the last faults.
    pub final_state: Option<(Version, u64)>,
}

impl TableRecord {
    pub fn record_version_list(&mut self, versions: &[VersionInfo]) {
        let gaps = versions.windows(2).filter(|pair| pair[0].version.get_next() != pair[1].version);
        self.list_gaps.extend(gaps.map(|pair| pair[0].version..pair[1].version));
        for info in versions {
            let entries = self.listed_versions.entry(info.version).or_default();
            if !entries.contains(info) {
                entries.push(*info);
            }
        }
    }
}
