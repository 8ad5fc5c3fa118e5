//! Objects on the local disk, with an index in memory. All functions that touch files block.
//!
//! An object's contents are written first, and a line in the index log then commits it, so a killed
//! process leaves whole objects only. Nothing is synced: objects survive a crash of the process, not
//! of the machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard, RwLock};
use serde::{Deserialize, Serialize};

use crate::direct_writer::{DirectWriter, count_bytes};
use crate::index_log::{IndexLog, StoredObject};
use crate::segments::{Extent, Segments, Tail};

/// Bodies move between the network and the disk in pieces of this size.
pub(crate) const CHUNK_BYTES: usize = 1 << 20;
/// The index log is rewritten once it has this many changes beyond twice the object count.
const MAX_OBSOLETE_CHANGE_COUNT: usize = 1 << 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ObjectMetadata {
    /// The ETag.
    pub id: u64,
    pub size_bytes: u64,
    /// Unix time. It increases with each overwrite of a key.
    pub modified_at_ns: u64,
}

/// It stays readable after its key is deleted or overwritten.
pub(crate) struct Object {
    pub metadata: ObjectMetadata,
    pub extents: Vec<Arc<Extent>>,
}

impl Object {
    fn new(id: u64, modified_at_ns: u64, extents: Vec<Arc<Extent>>) -> Arc<Self> {
        let size_bytes = sum_extent_bytes(&extents);
        Arc::new(Self { metadata: ObjectMetadata { id, size_bytes, modified_at_ns }, extents })
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        let (mut bytes, mut extent_start) = (vec![0; (range.end - range.start) as usize], 0);
        for extent in &self.extents {
            let extent_end = extent_start + extent.address.size_bytes;
            let (start, end) = (range.start.max(extent_start), range.end.min(extent_end));
            if start < end {
                let output = &mut bytes[(start - range.start) as usize..][..(end - start) as usize];
                extent.read_bytes(output, start - extent_start)?;
            }
            extent_start = extent_end;
        }
        Ok(bytes.into())
    }

    fn build_stored_form(&self) -> StoredObject {
        StoredObject(self.metadata, self.extents.iter().map(|extent| extent.address).collect())
    }

    fn change_reference_counts(&self, change: i64) {
        self.extents.iter().for_each(|extent| extent.change_reference_count(change));
    }
}

pub(crate) fn sum_extent_bytes(extents: &[Arc<Extent>]) -> u64 {
    extents.iter().map(|extent| extent.address.size_bytes).sum()
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ListQuery {
    pub prefix: String,
    pub delimiter: String,
    pub start_after: String,
    pub max_count: usize,
}

/// One entry more than the query's `max_count` shows that a next page exists. By key or common
/// prefix, with the `start_after` that follows the entry. A common prefix has no metadata.
pub(crate) type Listing = BTreeMap<String, (Option<ObjectMetadata>, String)>;

type Index = BTreeMap<String, Arc<Object>>;

pub(crate) struct Objects {
    index: RwLock<Index>,
    /// Held while the log and the index change together.
    index_log: Mutex<IndexLog>,
    index_log_path: PathBuf,
    segments: Arc<Segments>,
    /// The segments for buffered writes that no thread is writing. One file takes one at a time.
    idle_tails: Mutex<Vec<Tail>>,
    pub direct_writer: DirectWriter,
    next_id: AtomicU64,
    stored_bytes: AtomicU64,
    pub deleted_object_count: AtomicU64,
    writeback_queue: mpsc::SyncSender<Weak<Extent>>,
    /// Last, so that the next simulator starts after the other fields have deleted their files.
    directory_lock: DirectoryLock,
}

/// The `Arc` is released after the file is unlocked.
struct DirectoryLock(File, Arc<()>);

/// Closing the file is not enough while a child process that is starting holds a duplicate.
impl Drop for DirectoryLock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

fn write_index_log(path: &Path, index: &Index) -> io::Result<IndexLog> {
    let objects = index.iter().map(|(key, object)| (key.as_str(), object.build_stored_form()));
    IndexLog::create(path, objects)
}

fn recover_index(directory: &Path, log_path: &Path) -> io::Result<(Segments, Index)> {
    let objects = IndexLog::read_objects(log_path)?;
    let mut addresses =
        Vec::from_iter(objects.values().flat_map(|object| object.1.iter().copied()));
    addresses.sort_unstable();
    addresses.dedup();
    let (segments, extents) = Segments::open(directory, &addresses)?;
    let build_object = |(key, StoredObject(metadata, object_addresses))| {
        let find_extent = |address| extents[addresses.partition_point(|it| it < address)].clone();
        let object =
            Object { metadata, extents: object_addresses.iter().map(find_extent).collect() };
        object.change_reference_counts(1);
        (key, Arc::new(object))
    };
    let index = objects.into_iter().map(build_object).collect();
    extents.iter().for_each(|extent| extent.change_reference_count(-1));
    Ok((segments, index))
}

impl Objects {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        let directory = data_dir.join("objects");
        fs::create_dir_all(&directory)?;
        let lock_file = File::create(data_dir.join("lock"))?;
        lock_file.try_lock().map_err(|_| io::Error::other("another simulator is using it"))?;
        let (directory_lock, index_log_path) =
            (DirectoryLock(lock_file, Arc::default()), directory.join("index"));
        let (segments, index) = recover_index(&directory, &index_log_path)?;
        let segments = Arc::new(segments);
        let metadata = index.values().map(|object| object.metadata);
        let objects = Self {
            // Starting from the time keeps ETags and upload ids unique across restarts.
            next_id: metadata.clone().map(|it| it.id + 1).fold(get_unix_time_ns(), u64::max).into(),
            stored_bytes: metadata.map(|it| it.size_bytes).sum::<u64>().into(),
            index_log: write_index_log(&index_log_path, &index)?.into(),
            index: index.into(),
            index_log_path,
            idle_tails: Mutex::default(),
            direct_writer: DirectWriter::start(segments.clone())?,
            segments,
            deleted_object_count: 0.into(),
            writeback_queue: crate::writeback::start_writeback()?,
            directory_lock,
        };
        crate::format_1::import_objects(&objects, &directory)?;
        Ok(objects)
    }

    /// It has no strong reference once another simulator can open the directory.
    pub fn watch_directory_lock(&self) -> Weak<()> {
        Arc::downgrade(&self.directory_lock.1)
    }

    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Writes through the page cache, so it does not wait for the disk.
    pub fn write_buffered(&self, chunks: &[Bytes]) -> io::Result<Arc<Extent>> {
        let mut tail = self.idle_tails.lock().pop().unwrap_or_default();
        let extent = self.segments.allocate_extents(&mut tail, [count_bytes(chunks)])?.remove(0);
        extent.write_chunks(chunks)?;
        self.idle_tails.lock().push(tail);
        let _ = self.writeback_queue.try_send(Arc::downgrade(&extent));
        Ok(extent)
    }

    /// Atomically makes `extents` the object of `key`, if `check` accepts the current object.
    pub fn commit_object<E: From<io::Error>>(
        &self,
        key: &str,
        id: u64,
        extents: Vec<Arc<Extent>>,
        check: impl FnOnce(Option<ObjectMetadata>) -> Result<(), E>,
    ) -> Result<ObjectMetadata, E> {
        let log = self.index_log.lock();
        let current = self.get_metadata(key);
        check(current)?;
        let modified_at_ns =
            get_unix_time_ns().max(current.map_or(0, |old| old.modified_at_ns + 1));
        let object = Object::new(id, modified_at_ns, extents);
        self.replace_entry(log, key, Some(object.clone()))?;
        Ok(object.metadata)
    }

    /// Does nothing if `key` has a later object.
    pub fn import_object(
        &self,
        key: &str,
        id: u64,
        modified_at_ns: u64,
        extents: Vec<Arc<Extent>>,
    ) -> io::Result<()> {
        self.next_id.fetch_max(id.saturating_add(1), Ordering::Relaxed);
        let log = self.index_log.lock();
        if self.get_metadata(key).is_some_and(|other| other.modified_at_ns > modified_at_ns) {
            return Ok(());
        }
        self.replace_entry(log, key, Some(Object::new(id, modified_at_ns, extents)))
    }

    pub fn delete_object(&self, key: &str) -> io::Result<()> {
        self.delete_checked_object(key, |_| Ok(()))
    }

    /// Atomically deletes the object of `key`, if `check` accepts it.
    pub fn delete_checked_object<E: From<io::Error>>(
        &self,
        key: &str,
        check: impl FnOnce(Option<ObjectMetadata>) -> Result<(), E>,
    ) -> Result<(), E> {
        let log = self.index_log.lock();
        let current = self.get_metadata(key);
        check(current)?;
        if current.is_some() {
            self.replace_entry(log, key, None)?;
            self.deleted_object_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(())
    }

    pub fn get_object(&self, key: &str) -> Option<Arc<Object>> {
        self.index.read().get(key).cloned()
    }

    pub fn get_metadata(&self, key: &str) -> Option<ObjectMetadata> {
        self.index.read().get(key).map(|object| object.metadata)
    }

    pub fn list_objects(&self, query: &ListQuery) -> Listing {
        let ListQuery { prefix, delimiter, .. } = query;
        let (index, mut listing) = (self.index.read(), Listing::new());
        let mut position = query.start_after.clone();
        while listing.len() <= query.max_count {
            let start = if position < *prefix {
                Bound::Included(prefix.as_str())
            } else {
                Bound::Excluded(position.as_str())
            };
            let next = index.range::<str, _>((start, Bound::Unbounded)).next();
            let Some((key, object)) = next.filter(|(key, _)| key.starts_with(prefix)) else {
                break;
            };
            match key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty()) {
                Some(offset) => {
                    let common_prefix = &key[..prefix.len() + offset + delimiter.len()];
                    position = format!("{common_prefix}{}", char::MAX).max(key.clone());
                    listing.insert(common_prefix.into(), (None, position.clone()));
                }
                None => {
                    position.clone_from(key);
                    listing.insert(key.clone(), (Some(object.metadata), key.clone()));
                }
            }
        }
        listing
    }

    pub fn find_key(&self, is_match: impl Fn(&str) -> bool) -> Option<String> {
        self.index.read().keys().find(|key| is_match(key)).cloned()
    }

    /// The number of objects, and their size.
    pub fn get_usage(&self) -> (u64, u64) {
        (self.index.read().len() as u64, self.stored_bytes.load(Ordering::Relaxed))
    }

    fn replace_entry(
        &self,
        mut log: MutexGuard<'_, IndexLog>,
        key: &str,
        object: Option<Arc<Object>>,
    ) -> io::Result<()> {
        if log.change_count > 2 * self.index.read().len() + MAX_OBSOLETE_CHANGE_COUNT {
            *log = write_index_log(&self.index_log_path, &self.index.read())?;
        }
        log.append_change(key, object.as_deref().map(Object::build_stored_form))?;
        let replaced = match object {
            Some(object) => {
                object.change_reference_counts(1);
                self.stored_bytes.fetch_add(object.metadata.size_bytes, Ordering::Relaxed);
                self.index.write().insert(key.into(), object)
            }
            None => self.index.write().remove(key),
        };
        // Freeing the space can wait for the disk.
        drop(log);
        if let Some(replaced) = replaced {
            replaced.change_reference_counts(-1);
            self.stored_bytes.fetch_sub(replaced.metadata.size_bytes, Ordering::Relaxed);
        }
        Ok(())
    }
}

fn get_unix_time_ns() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_nanos() as u64)
}
