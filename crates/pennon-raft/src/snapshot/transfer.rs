//! Copying a snapshot to a follower, one chunk at a time and from file to file.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::SnapshotResponse;
use pennon_core::{Result, ensure, error};
use tokio::sync::Mutex;

use super::{FileReader, FileWriter, SnapshotFile, SnapshotStore};
use crate::file_system::run_io;
use crate::messages::{SnapshotChunk, method};
use crate::node::NodeState;
use crate::peers::PeerClient;
use crate::types::{Snapshot, Types, Vote};

const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// The follower answers the last chunk after it has restored the state, at no less than this rate.
const MIN_RESTORED_BYTES_PER_MS: u64 = 5_000;

type Response = SnapshotResponse<Types>;

/// The outer error is a failure of this node's disk.
pub async fn send_snapshot(
    store: &SnapshotStore,
    peer: &PeerClient,
    vote: Vote,
    file: SnapshotFile,
) -> io::Result<Result<Response>> {
    let name = file.name.clone();
    let open = run_io(&store.file_system, move |file_system| FileReader::open(file_system, &name));
    let is_replaced = || store.get_current().is_none_or(|it| it.snapshot.name != file.name);
    let mut reader = match open.await {
        Err(error) if error.kind() == io::ErrorKind::NotFound && is_replaced() => {
            return Ok(Err(error!(Unavailable, "a newer snapshot has replaced this one")));
        }
        result => result?,
    };
    let transfer_id = rand::random();
    let mut offset = 0;
    loop {
        let data;
        (data, reader) =
            run_io(&store.file_system, move |_| Ok((reader.read_chunk()?, reader))).await?;
        let (meta, data_bytes) = (reader.meta.clone(), data.len() as u64);
        let restored_bytes = if data.is_empty() { offset } else { 0 };
        let timeout =
            CHUNK_TIMEOUT + Duration::from_millis(restored_bytes / MIN_RESTORED_BYTES_PER_MS);
        let chunk = SnapshotChunk { vote, meta, transfer_id, offset, data: data.into() };
        match peer.call_as_leader(method::SNAPSHOT_CHUNK, &chunk, timeout).await.transpose() {
            Some(result) => return Ok(result),
            None => offset += data_bytes,
        }
    }
}

struct Transfer {
    id: u64,
    name: String,
    /// `None` after a failed write, and once the file is complete.
    writer: Option<FileWriter>,
    offset: u64,
}

/// Receives one snapshot at a time. A new transfer replaces an unfinished one.
pub struct SnapshotReceiver {
    store: Arc<SnapshotStore>,
    transfer: Mutex<Option<Transfer>>,
}

impl SnapshotReceiver {
    pub fn new(store: Arc<SnapshotStore>) -> Arc<Self> {
        Arc::new(Self { store, transfer: Mutex::default() })
    }

    /// Returns a response for the last chunk. The caller must not drop the future, since that
    /// would let the next transfer remove a file that is being installed.
    pub async fn receive_chunk(
        &self,
        node: &NodeState,
        chunk: SnapshotChunk,
    ) -> Result<Option<Response>> {
        let raft = node.get_raft()?;
        let mut transfer_slot = self.transfer.lock().await;
        let file_system = &self.store.file_system;
        let convert_error = |cause| node.fail("save the leader's snapshot", cause);
        if chunk.offset == 0 && transfer_slot.as_ref().is_none_or(|old| old.id != chunk.transfer_id)
        {
            self.discard_transfer(&mut transfer_slot).await;
            let (store, meta) = (self.store.clone(), chunk.meta.clone());
            let (name, writer) = run_io(file_system, move |_| store.create_file(&meta))
                .await
                .map_err(convert_error)?;
            *transfer_slot =
                Some(Transfer { id: chunk.transfer_id, name, writer: Some(writer), offset: 0 });
        }
        let create_stale_error = || error!(Unavailable, "the snapshot transfer is not in progress");
        let transfer = transfer_slot.as_mut().filter(|transfer| transfer.id == chunk.transfer_id);
        let transfer = transfer.ok_or_else(create_stale_error)?;
        ensure!(
            chunk.offset == transfer.offset,
            Unavailable,
            "the snapshot chunk has offset {}, expected {}",
            chunk.offset,
            transfer.offset
        );
        let mut writer = transfer.writer.take().ok_or_else(create_stale_error)?;
        if !chunk.data.is_empty() {
            transfer.offset += chunk.data.len() as u64;
            let write =
                run_io(file_system, move |_| writer.write_all(&chunk.data).map(|()| writer));
            transfer.writer = Some(write.await.map_err(convert_error)?);
            return Ok(None);
        }
        let state_bytes = run_io(file_system, |_| writer.finish()).await.map_err(convert_error)?;
        let file = SnapshotFile { name: transfer.name.clone(), state_bytes };
        let snapshot = Snapshot { meta: chunk.meta, snapshot: file };
        let response = raft.install_full_snapshot(chunk.vote, snapshot).await;
        self.discard_transfer(&mut transfer_slot).await;
        response.map(Some).map_err(|cause| error!(Unavailable, "{cause}"))
    }

    async fn discard_transfer(&self, transfer_slot: &mut Option<Transfer>) {
        if let Some(Transfer { name, .. }) = transfer_slot.take() {
            // An installed file has another name by now, and a restart removes any that is left.
            let _ = run_io(&self.store.file_system, move |files| files.remove_file(&name)).await;
        }
    }
}
