//! Lets a voter that shut down cleanly rejoin with a majority.
//!
//! Its disk is current unless a later process with its id has voted or acknowledged an entry. Before a
//! process does either, it probes enough peers to intersect every majority, and each counts it.
//!
//! So a voter that has stopped Raft records *witnesses*, which form a majority with it, and the number
//! of its processes that each has counted. The next process trusts its disk if every witness has run
//! since, and has counted only that process. This uses the record up, and every copy of it. Any other
//! start does too, since it reaches a witness: while the witnesses have the recorded membership, no
//! change of voters has been committed that would let it avoid them.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;

use futures::StreamExt;
use serde::{Deserialize, Serialize};

use crate::file_system::run_io;
use crate::frame::{Magic, append_message, encode_header, read_header, read_message};
use crate::messages::{Probe, Report};
use crate::node::NodeState;
use crate::peers::start_probes;
use crate::types::{LogId, Vote, has_quorum};
use crate::{Admission, FileSystem};

const FILE_NAME: &str = "shutdown";
const MAGIC: &Magic = b"PNSHUTDN";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Witness {
    process_id: u64,
    restart_count: u64,
}

impl Witness {
    fn from_report(report: &Report, node_id: u64) -> Self {
        let restart_count = report.peer_restarts.get(&node_id).map_or(0, |it| it.count);
        Self { process_id: report.process_id, restart_count }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ShutdownRecord {
    vote: Option<Vote>,
    last_log_id: Option<LogId>,
    membership_log_id: Option<LogId>,
    witnesses: BTreeMap<u64, Witness>,
}

impl ShutdownRecord {
    /// `reports` answer the probes of a restarted process, and include that of `node_id`.
    pub fn is_confirmed(&self, node_id: u64, reports: &BTreeMap<u64, Report>) -> bool {
        let process_id = reports[&node_id].process_id;
        self.witnesses.iter().all(|(witness_id, witness)| {
            let expected = Witness { restart_count: witness.restart_count + 1, ..*witness };
            reports.get(witness_id).is_some_and(|report| {
                Witness::from_report(report, node_id) == expected
                    && report.peer_restarts[&node_id].process_id == process_id
                    && *report.membership.log_id() == self.membership_log_id
            })
        })
    }
}

/// Follows the end of openraft on an admitted node. Writes nothing unless a majority answers.
pub async fn write_shutdown_record(node: &Arc<NodeState>) -> io::Result<()> {
    node.log.flush().await?;
    let Report { vote, last_log_id, membership, .. } = node.build_report();
    let (node_id, probe, mut witnesses) = (node.get_id(), Probe::default(), BTreeMap::new());
    let mut reports = start_probes(node, node.resolve_addresses(&membership), &probe);
    while !has_quorum(&membership, |id| id == node_id || witnesses.contains_key(&id)) {
        let Some((peer_id, report)) = reports.next().await else { return Ok(()) };
        // Only an admitted peer is sure to hold each membership that it has acknowledged.
        if report.admission == Admission::Admitted && !node.is_foreign(&report) {
            witnesses.insert(peer_id, Witness::from_report(&report, node_id));
        }
    }
    if witnesses.is_empty() {
        return Ok(());
    }
    let membership_log_id = *membership.log_id();
    let mut bytes = encode_header(MAGIC);
    append_message(
        &mut bytes,
        &ShutdownRecord { vote, last_log_id, membership_log_id, witnesses },
    )?;
    run_io(&node.snapshots.file_system, move |file_system| {
        let mut file = file_system.create_file(FILE_NAME)?;
        file.write_all(&bytes)?;
        file.sync_data()?;
        file_system.sync_directory()
    })
    .await
}

/// Precedes the start of openraft. `None` unless the record is intact and describes this log.
pub async fn read_shutdown_record(node: &NodeState) -> Option<ShutdownRecord> {
    let read_record = |file_system: &dyn FileSystem| {
        let mut file = file_system.open_file(FILE_NAME)?;
        read_header(&mut file, MAGIC)?;
        read_message::<ShutdownRecord>(&mut file)
    };
    let record = run_io(&node.snapshots.file_system, read_record).await.ok()?;
    let Report { vote, last_log_id, is_damaged, .. } = node.build_report();
    (!is_damaged && (record.vote, record.last_log_id) == (vote, last_log_id)).then_some(record)
}
