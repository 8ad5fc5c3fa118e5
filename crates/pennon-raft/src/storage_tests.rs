//! openraft's storage suite, and recovery from damaged files.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::applier::{Applier, share_state_machine};
use crate::damage::is_marked_damaged;
use crate::log::{Log, RecoveryOptions};
use crate::snapshot::SnapshotStore;
use crate::types::{Command, Entry, LogId, Types, Vote};
use crate::{DiskFileSystem, SnapshotWriter, StateMachine};

struct EmptyStateMachine;

impl StateMachine for EmptyStateMachine {
    type Output = ();

    fn apply(&mut self, _: u64, _: Bytes) {}

    fn publish(&mut self, _: u64) {}

    fn capture_snapshot(&self) -> SnapshotWriter {
        Box::new(|writer| writer.write_all(&[7; 100]))
    }

    fn restore(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        assert_eq!(io::copy(reader, &mut io::sink())?, 100);
        Ok(())
    }
}

const OPTIONS: RecoveryOptions = RecoveryOptions {
    check_command: |_| Ok(()),
    node_id: 1,
    segment_bytes: 200,
    snapshot_log_id: None,
    can_discard_damage: true,
};

type Directory = (TempDir, Arc<DiskFileSystem>);

fn create_directory() -> Directory {
    let directory = TempDir::new().unwrap();
    let file_system = Arc::new(DiskFileSystem::open(directory.path()).unwrap());
    (directory, file_system)
}

/// The suite hands one store's snapshot to another without a network, so stores that exist at the
/// same time share a snapshot directory.
#[derive(Default)]
struct Builder(Mutex<Weak<Directory>>);

type Guard = (TempDir, Arc<Directory>);

impl StoreBuilder<Types, Log, Applier, Guard> for Builder {
    async fn build(&self) -> Result<(Guard, Log, Applier), StorageError<Types>> {
        let shared = self.0.lock().upgrade().unwrap_or_else(|| Arc::new(create_directory()));
        *self.0.lock() = Arc::downgrade(&shared);
        let snapshots = Arc::new(SnapshotStore::open(shared.1.clone(), 16, false).unwrap());
        let applier = Applier::open(
            share_state_machine(EmptyStateMachine),
            tokio::runtime::Handle::current(),
            snapshots,
        )
        .await
        .unwrap();
        let (log_directory, file_system) = create_directory();
        let (log, writer) = Log::open(file_system, OPTIONS).await.unwrap();
        tokio::spawn(writer);
        Ok(((log_directory, shared), log, applier))
    }
}

#[tokio::test]
async fn storage_passes_the_openraft_suite() {
    Suite::test_all(Builder::default()).await.unwrap();
}

fn get_log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, 1).leader_id, index)
}

async fn open_log(
    path: &Path,
    options: RecoveryOptions,
) -> io::Result<(Log, JoinHandle<io::Result<()>>)> {
    let (log, writer) = Log::open(Arc::new(DiskFileSystem::open(path).unwrap()), options).await?;
    Ok((log, tokio::spawn(writer)))
}

#[tokio::test]
async fn only_the_commit_of_a_durable_vote_waits_for_no_sync() {
    let directory = TempDir::new().unwrap();
    let (mut log, writer) = open_log(directory.path(), OPTIONS).await.unwrap();
    assert!(log.save_vote(&Vote::new(1, 1)).now_or_never().is_none());
    assert!(log.save_vote(&Vote::new_committed(1, 2)).now_or_never().is_none());
    log.save_vote(&Vote::new(2, 1)).await.unwrap();
    let vote = Vote::new_committed(2, 1);
    log.save_vote(&vote).now_or_never().unwrap().unwrap();
    let entry = Entry { log_id: get_log_id(0), payload: EntryPayload::Blank };
    log.blocking_append([entry]).await.unwrap();
    drop(log);
    writer.await.unwrap().unwrap();
    let (log, _) = open_log(directory.path(), OPTIONS).await.unwrap();
    assert_eq!(log.lock_state().checkpoint.vote, Some(vote));
}

/// Writes entries 0 to 19 over several segments, and returns the segments' paths.
async fn write_log(path: &Path) -> Vec<PathBuf> {
    let (mut log, writer) = open_log(path, OPTIONS).await.unwrap();
    log.save_vote(&Vote::new(1, 1)).await.unwrap();
    for index in 0..20 {
        let payload = EntryPayload::Normal(Command(vec![index as u8 + 1; 20].into()));
        log.blocking_append([Entry { log_id: get_log_id(index), payload }]).await.unwrap();
    }
    drop(log);
    writer.await.unwrap().unwrap();
    let mut paths: Vec<_> = fs::read_dir(path).unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    assert!(paths.len() > 2);
    paths
}

/// Returns the indexes of the recovered entries, after checking their contents.
async fn read_indexes(path: &Path, options: RecoveryOptions) -> io::Result<Vec<u64>> {
    let (log, writer) = open_log(path, options).await?;
    let check_entry = |entry: &Entry| {
        let EntryPayload::Normal(command) = &entry.payload else { panic!("{entry:?}") };
        assert_eq!(command.0, vec![entry.log_id.index as u8 + 1; 20]);
        entry.log_id.index
    };
    let indexes = log.lock_state().iter_entries(..).map(check_entry).collect();
    drop(log);
    writer.await??;
    Ok(indexes)
}

#[tokio::test]
async fn flipped_bit_leaves_a_prefix_and_stops_a_sole_voter() {
    for offset in (0..200).step_by(7) {
        let directory = TempDir::new().unwrap();
        let path = &write_log(directory.path()).await[1];
        let mut contents = fs::read(path).unwrap();
        contents[offset] ^= 0x10;
        fs::write(path, contents).unwrap();

        let sole_voter = RecoveryOptions { can_discard_damage: false, ..OPTIONS };
        let error = read_indexes(directory.path(), sole_voter).await.unwrap_err();
        assert!(error.to_string().contains("log-00000000000000000001"), "{error}");
        let indexes = read_indexes(directory.path(), OPTIONS).await.unwrap();
        assert!((3..8).contains(&indexes.len()), "offset {offset}: {indexes:?}");
        assert!(is_damaged(directory.path()));
        assert!(indexes.iter().copied().eq(0..indexes.len() as u64));
        assert_eq!(read_indexes(directory.path(), OPTIONS).await.unwrap(), indexes);
    }
}

#[tokio::test]
async fn torn_last_record_is_dropped_even_by_a_sole_voter() {
    let directory = TempDir::new().unwrap();
    let path = write_log(directory.path()).await.pop().unwrap();
    let contents = fs::read(&path).unwrap();
    let synced_bytes = find_last_entry(&contents) - 4;
    let unsynced_write = &contents[..contents.len() - SYNC_RECORD_BYTES];
    let mut with_hole = unsynced_write.to_vec();
    with_hole[synced_bytes..synced_bytes + 8].fill(0);
    for torn_contents in [&unsynced_write[..unsynced_write.len() - 3], &with_hole] {
        fs::write(&path, torn_contents).unwrap();
        let sole_voter = RecoveryOptions { can_discard_damage: false, ..OPTIONS };
        let indexes = read_indexes(directory.path(), sole_voter).await.unwrap();
        assert_eq!(indexes, Vec::from_iter(0..19));
        assert!(!is_damaged(directory.path()));
    }
}

/// The size of a `Synced` record whose offset is from 128 to 16,383. It is 11 for a lower offset.
const SYNC_RECORD_BYTES: usize = 12;

/// The offset of the command of entry 19.
fn find_last_entry(contents: &[u8]) -> usize {
    contents.windows(21).position(|window| window == [20; 21]).unwrap()
}

fn is_damaged(path: &Path) -> bool {
    is_marked_damaged(&DiskFileSystem::open(path).unwrap()).unwrap()
}

#[tokio::test]
async fn flipped_bit_in_the_last_synced_record_is_not_taken_for_a_torn_write() {
    // The offsets cover the length, the checksum and the payload of the record.
    for distance in 0..14 {
        let directory = TempDir::new().unwrap();
        let path = write_log(directory.path()).await.pop().unwrap();
        let mut contents = fs::read(&path).unwrap();
        let offset = find_last_entry(&contents) - distance;
        contents[offset] ^= 0x40;
        fs::write(&path, contents).unwrap();
        assert_eq!(read_indexes(directory.path(), OPTIONS).await.unwrap(), Vec::from_iter(0..19));
        assert!(is_damaged(directory.path()), "distance {distance}");
    }
}

#[tokio::test]
async fn corrupt_snapshot_and_missing_segment_mark_the_directory() {
    let (directory, file_system) = create_directory();
    fs::write(directory.path().join("snapshot-00000000000000000009"), [1; 64]).unwrap();
    assert!(SnapshotStore::open(file_system.clone(), 16, true).unwrap().get_current().is_none());
    assert!(is_marked_damaged(&*file_system).unwrap());

    let directory = TempDir::new().unwrap();
    fs::remove_file(&write_log(directory.path()).await[1]).unwrap();
    assert!(read_indexes(directory.path(), OPTIONS).await.unwrap().is_empty());
    assert!(is_damaged(directory.path()));
}

#[tokio::test]
async fn purge_and_truncation_survive_a_restart_and_need_the_snapshot() {
    let directory = TempDir::new().unwrap();
    write_log(directory.path()).await;
    let (mut log, writer) = open_log(directory.path(), OPTIONS).await.unwrap();
    log.purge(get_log_id(2)).await.unwrap();
    log.truncate_after(Some(get_log_id(15))).await.unwrap();
    drop(log);
    writer.await.unwrap().unwrap();

    let with_snapshot = RecoveryOptions { snapshot_log_id: Some(get_log_id(8)), ..OPTIONS };
    assert_eq!(read_indexes(directory.path(), with_snapshot).await.unwrap(), Vec::from_iter(3..16));
    assert!(read_indexes(directory.path(), OPTIONS).await.unwrap().is_empty());
}

#[tokio::test]
async fn log_of_another_node_or_format_version_is_refused() {
    let directory = TempDir::new().unwrap();
    let paths = write_log(directory.path()).await;
    let other_node = RecoveryOptions { node_id: 2, ..OPTIONS };
    let error = read_indexes(directory.path(), other_node).await.unwrap_err();
    assert!(error.to_string().contains("belongs to node 1"), "{error}");

    let mut header = b"PNRAFTLG\x09\0\0\0".to_vec();
    header.extend(crc_fast::crc32_iscsi(&header).to_le_bytes());
    fs::write(&paths[0], header).unwrap();
    let error = read_indexes(directory.path(), OPTIONS).await.unwrap_err();
    assert!(error.to_string().contains("format version is 9"), "{error}");
}

#[test]
fn directory_in_use_is_refused() {
    let directory = TempDir::new().unwrap();
    let _owner = DiskFileSystem::open(directory.path()).unwrap();
    let error = DiskFileSystem::open(directory.path()).err().unwrap();
    assert!(error.message.contains("another process"), "{error}");
}
