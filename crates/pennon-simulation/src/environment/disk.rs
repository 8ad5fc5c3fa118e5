//! A directory in memory that knows which of its bytes and names are durable.

use std::collections::BTreeMap;
use std::io::{self, Cursor, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use pennon_raft::{BlockingTask, FileSystem, WritableFile};
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};

use super::sleep_ms;
use super::system::get_elapsed_ms;

#[derive(Clone, Default)]
struct Inode {
    data: Vec<u8>,
    synced_bytes: usize,
    /// As in Linux, the bytes of a failed fsync stay readable but are never written.
    unwritten_range: Range<usize>,
    /// The lengths that an early `sync_data` has reported as durable, each with its true time.
    pending_syncs: Vec<(usize, u64)>,
}

type SharedInode = Arc<Mutex<Inode>>;
type Directory = BTreeMap<String, SharedInode>;

/// The contents of each file.
pub type DiskImage = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub struct DiskState {
    directory: Directory,
    /// The directory as last synced, then after each later change.
    unsynced_directories: Vec<Directory>,
    /// Every change fails after this many more, as on a full or failing disk.
    pub remaining_operation_count: Option<u32>,
    pub has_failed: bool,
    /// Blocking tasks do not finish before this time.
    pub stalled_until_ms: u64,
    /// How long after `sync_data` returns the bytes become durable. Not 0 only as a planted bug.
    pub sync_lag_ms: u64,
}

impl DiskState {
    fn count_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            self.has_failed |= *count == 0;
            *count = count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(())
    }

    fn change_directory<T>(
        &mut self,
        change: impl FnOnce(&mut Directory) -> Option<T>,
    ) -> io::Result<T> {
        self.count_operation()?;
        self.unsynced_directories.push(self.directory.clone());
        change(&mut self.directory).ok_or(io::ErrorKind::NotFound.into())
    }
}

#[derive(Clone, Default)]
pub struct Disk(pub Arc<Mutex<DiskState>>);

impl Disk {
    pub fn capture_image(&self) -> DiskImage {
        let state = self.0.lock();
        state
            .directory
            .iter()
            .map(|(name, inode)| (name.clone(), inode.lock().data.clone()))
            .collect()
    }

    pub fn restore_image(&self, image: DiskImage) {
        let create_inode =
            |data: Vec<u8>| Inode { synced_bytes: data.len(), data, ..Inode::default() };
        let mut state = self.0.lock();
        state.unsynced_directories.clear();
        state.directory = image
            .into_iter()
            .map(|(name, data)| (name, Arc::new(create_inode(data).into())))
            .collect();
    }

    /// Keeps a prefix of the unsynced name changes, and a prefix of each file's unsynced bytes in
    /// which a range may be zeroed.
    pub fn lose_power(&self) {
        let mut state = self.0.lock();
        let position = random_range(0..=state.unsynced_directories.len());
        let directory = state.unsynced_directories.get(position).unwrap_or(&state.directory);
        let read_durable_bytes = |inode: &Inode| {
            let finished = inode.pending_syncs.iter().filter(|sync| sync.1 <= get_elapsed_ms());
            let synced_bytes = finished.map(|sync| sync.0).max().unwrap_or(inode.synced_bytes);
            let mut data = inode.data.clone();
            data[inode.unwritten_range.clone()].fill(0);
            data.truncate(random_range(synced_bytes..=data.len()));
            if random_bool(0.3) {
                let end = random_range(synced_bytes..=data.len());
                data[random_range(synced_bytes..=end)..end].fill(0);
            }
            data
        };
        let files = directory.iter();
        let image = files.map(|(name, inode)| (name.clone(), read_durable_bytes(&inode.lock())));
        let image = image.collect();
        state.remaining_operation_count = None;
        drop(state);
        self.restore_image(image);
    }

    /// Flips one bit, or removes one file.
    pub fn corrupt(&self) {
        let mut image = self.capture_image();
        // The loss of the marker alone changes nothing.
        let files = image.iter_mut().filter(|(name, _)| !name.starts_with("cluster-"));
        let Some((name, data)) = files.choose(&mut rand::rng()) else { return };
        if data.is_empty() || random_bool(0.2) {
            let name = name.clone();
            image.remove(&name);
        } else {
            let offset = random_range(0..data.len());
            data[offset] ^= 1 << random_range(0..8);
        }
        self.restore_image(image);
    }
}

impl FileSystem for Disk {
    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(self.0.lock().directory.keys().cloned().collect())
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        let inode = SharedInode::default();
        self.0.lock().change_directory(|files| Some(files.insert(name.into(), inode.clone())))?;
        Ok(Box::new(File { disk: self.clone(), inode }))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        let state = self.0.lock();
        let inode = state.directory.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(Cursor::new(inode.lock().data.clone())))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.lock().change_directory(|files| {
            let inode = files.remove(old_name)?;
            files.insert(new_name.into(), inode);
            Some(())
        })
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.lock().change_directory(|files| files.remove(name).map(drop))
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        state.unsynced_directories.clear();
        Ok(())
    }

    fn run_blocking(&self, task: BlockingTask) -> BoxFuture<'static, ()> {
        let stall_ms = self.0.lock().stalled_until_ms.saturating_sub(get_elapsed_ms());
        let task = tokio::spawn(async move {
            sleep_ms(stall_ms + random_range(0..=2)).await;
            task();
        });
        task.map(drop).boxed()
    }
}

struct File {
    disk: Disk,
    inode: SharedInode,
}

impl Write for File {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let result = self.disk.0.lock().count_operation();
        let count = if result.is_ok() { bytes.len() } else { random_range(0..=bytes.len()) };
        self.inode.lock().data.extend_from_slice(&bytes[..count]);
        result.map(|()| count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl WritableFile for File {
    fn sync_data(&mut self) -> io::Result<()> {
        let (mut disk, mut inode) = (self.disk.0.lock(), self.inode.lock());
        let length = inode.data.len();
        disk.count_operation()
            .inspect_err(|_| inode.unwritten_range = inode.synced_bytes..length)?;
        match disk.sync_lag_ms {
            0 => inode.synced_bytes = length,
            lag_ms => inode.pending_syncs.push((length, get_elapsed_ms() + lag_ms)),
        }
        Ok(())
    }
}
