//! Adapts a [`StateMachine`] to openraft.

use std::any::Any;
use std::io::{self, Read};
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::file_system::run_io;
use crate::snapshot::{FileReader, SnapshotFile, SnapshotStore};
use crate::types::{
    LogId, Output, Snapshot, SnapshotMeta, StoredMembership, Types, get_entry_bytes,
};
use crate::{SnapshotWriter, StateMachine};

/// A longer run of entries is published in parts, and lets other tasks run between them.
const MAX_BATCH_BYTES: u64 = 128 << 10;

type AnyOutput = Box<dyn Any + Send>;

/// Erases the output type, so that openraft is compiled once, in this crate.
struct ErasedOutput<S>(S);

impl<S: StateMachine> StateMachine for ErasedOutput<S> {
    type Output = AnyOutput;

    fn apply(&mut self, index: u64, command: Bytes) -> AnyOutput {
        Box::new(self.0.apply(index, command))
    }

    fn publish(&mut self, last_index: u64) {
        self.0.publish(last_index);
    }

    fn capture_snapshot(&self) -> SnapshotWriter {
        self.0.capture_snapshot()
    }

    fn restore(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        self.0.restore(reader)
    }
}

pub type SharedStateMachine = Arc<Mutex<dyn StateMachine<Output = AnyOutput>>>;

pub fn share_state_machine(state_machine: impl StateMachine) -> SharedStateMachine {
    Arc::new(Mutex::new(ErasedOutput(state_machine)))
}

pub struct Applier {
    state_machine: SharedStateMachine,
    runtime: Handle,
    snapshots: Arc<SnapshotStore>,
    applied: SnapshotMeta,
    published_index: watch::Sender<Option<u64>>,
}

impl Applier {
    /// Restores the current snapshot, if there is one.
    pub async fn open(
        state_machine: SharedStateMachine,
        runtime: Handle,
        snapshots: Arc<SnapshotStore>,
    ) -> io::Result<Self> {
        let (applied, published_index) = Default::default();
        let mut applier = Self { state_machine, runtime, snapshots, applied, published_index };
        if let Some(current) = applier.snapshots.get_current() {
            applier.install_snapshot(&current.meta, current.snapshot).await?;
        }
        Ok(applier)
    }

    pub fn watch_published_index(&self) -> watch::Receiver<Option<u64>> {
        self.published_index.subscribe()
    }

    /// Returns the function that publishes the entries up to `self.applied`.
    fn prepare_publication(&self) -> impl FnOnce() + use<> {
        let (state_machine, sender) = (self.state_machine.clone(), self.published_index.clone());
        let last_log_id = self.applied.last_log_id;
        move || {
            if let Some(log_id) = last_log_id {
                state_machine.lock().publish(log_id.index);
                sender.send_replace(Some(log_id.index));
            }
        }
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = SnapshotFile;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        loop {
            let (mut commands, mut batch_bytes) = (Vec::new(), 0);
            while batch_bytes < MAX_BATCH_BYTES {
                let Some((entry, responder)) = entries.next().await.transpose()? else { break };
                batch_bytes += get_entry_bytes(&entry);
                self.applied.last_log_id = Some(entry.log_id);
                let command = match entry.payload {
                    EntryPayload::Blank => None,
                    EntryPayload::Normal(command) => Some(command.0),
                    EntryPayload::Membership(membership) => {
                        self.applied.last_membership =
                            StoredMembership::new(Some(entry.log_id), membership);
                        None
                    }
                };
                commands.push((entry.log_id.index, command, responder));
            }
            let (state_machine, publish) = (self.state_machine.clone(), self.prepare_publication());
            let apply_batch = async move {
                let mut replies = Vec::new();
                for (index, command, responder) in commands {
                    let output = command.map(|command| state_machine.lock().apply(index, command));
                    replies.extend(responder.map(|responder| (responder, output)));
                }
                publish();
                for (responder, output) in replies {
                    responder.send(Output { value: Mutex::new(output) });
                }
            };
            self.runtime.spawn(apply_batch).await.map_err(io::Error::other)?;
            if batch_bytes < MAX_BATCH_BYTES {
                return Ok(());
            }
        }
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        let state_machine = self.state_machine.clone();
        let capture = self.runtime.spawn(async move { state_machine.lock().capture_snapshot() });
        SnapshotBuilder {
            write_state: Mutex::new(capture.await.ok()),
            meta: self.applied.clone(),
            snapshots: self.snapshots.clone(),
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        file: SnapshotFile,
    ) -> io::Result<()> {
        let (state_machine, snapshots) = (self.state_machine.clone(), self.snapshots.clone());
        let snapshot = Snapshot { meta: meta.clone(), snapshot: file };
        run_io(&self.snapshots.file_system, move |file_system| {
            let mut reader = FileReader::open(file_system, &snapshot.snapshot.name)?;
            state_machine.lock().restore(&mut reader)?;
            snapshots.promote_file(snapshot)
        })
        .await?;
        self.applied = meta.clone();
        self.prepare_publication()();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.snapshots.get_current())
    }
}

pub struct SnapshotBuilder {
    write_state: Mutex<Option<SnapshotWriter>>,
    meta: SnapshotMeta,
    snapshots: Arc<SnapshotStore>,
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotFile;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let write_state = self.write_state.get_mut().take();
        let write_state = write_state.ok_or_else(|| io::Error::other("no state is captured"))?;
        let (meta, snapshots) = (self.meta.clone(), self.snapshots.clone());
        run_io(&self.snapshots.file_system, move |_| {
            let (name, mut writer) = snapshots.create_file(&meta)?;
            write_state(&mut writer)?;
            let file = SnapshotFile { name, state_bytes: writer.finish()? };
            let current =
                snapshots.promote_file(Snapshot { meta: meta.clone(), snapshot: file })?;
            metrics::gauge!("pennon_raft_snapshot_bytes").set(current.snapshot.state_bytes as f64);
            // openraft reads only `meta`, and must not hear of an installation before it ends.
            Ok(Snapshot { meta, snapshot: current.snapshot })
        })
        .await
    }
}
