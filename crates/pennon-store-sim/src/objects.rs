//! Objects on the local disk, with an index in memory. All functions that touch files block.
//!
//! An object is one file: a header, then the contents. The header's magic is written last and
//! commits the object, so a killed process leaves whole objects only. Nothing is synced: objects
//! survive a crash of the process, not of the machine.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::ops::Bound;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use parking_lot::{Mutex, MutexGuard, RwLock};

const MAGIC: &[u8; 7] = b"PNNOBJ\0";
const FORMAT_VERSION: u8 = 1;
/// The magic and format version, the modification time and the key's length. The key follows.
const HEADER_BYTES: u64 = 24;
/// Files are spread over directories, and keys over locks, so that writers do not wait.
const STRIPE_COUNT: u64 = 64;

#[derive(Clone, Copy, Debug)]
pub(crate) struct ObjectMetadata {
    /// Names the file, and is the ETag.
    pub file_id: u64,
    pub size_bytes: u64,
    /// Unix time. It increases with each overwrite of a key.
    pub modified_at_ns: u64,
}

/// A file that is not yet an object. Dropping it deletes it.
pub(crate) struct StagedFile {
    path: PathBuf,
    file_id: u64,
    key: String,
    size_bytes: u64,
    is_committed: bool,
}

impl StagedFile {
    pub fn get_file_id(&self) -> u64 {
        self.file_id
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn open_contents(&self) -> io::Result<File> {
        open_contents(&self.path, &self.key)
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        if !self.is_committed {
            // A file that remains has no magic, and is deleted at the next start.
            let _ = fs::remove_file(&self.path);
        }
    }
}

pub(crate) struct ObjectWriter {
    file: File,
    pub staged: StagedFile,
}

impl ObjectWriter {
    pub fn append(&mut self, mut contents: impl Read) -> io::Result<()> {
        self.staged.size_bytes += io::copy(&mut contents, &mut self.file)?;
        Ok(())
    }

    pub fn append_bytes(&mut self, contents: &[u8]) -> io::Result<()> {
        self.staged.size_bytes += contents.len() as u64;
        self.file.write_all(contents)
    }
}

#[derive(Default)]
pub(crate) struct Listing {
    pub objects: Vec<(String, ObjectMetadata)>,
    pub common_prefixes: Vec<String>,
    /// The `start_after` of the next page, if there is one.
    pub next_start_after: Option<String>,
}

pub(crate) struct Objects {
    directory: PathBuf,
    index: RwLock<BTreeMap<String, ObjectMetadata>>,
    /// Held while a key's files and its index entry change together.
    key_locks: Vec<Mutex<()>>,
    key_hasher: RandomState,
    next_file_id: AtomicU64,
    stored_bytes: AtomicU64,
    pub deleted_object_count: AtomicU64,
    writeback_queue: std::sync::mpsc::SyncSender<PathBuf>,
    directory_lock: File,
}

/// Closing the file is not enough while a child process that is starting holds a duplicate.
impl Drop for Objects {
    fn drop(&mut self) {
        let _ = self.directory_lock.unlock();
    }
}

impl Objects {
    pub fn open(data_dir: &Path) -> io::Result<Self> {
        fs::create_dir_all(data_dir)?;
        let directory_lock = File::create(data_dir.join("lock"))?;
        directory_lock.try_lock().map_err(|_| io::Error::other("another simulator is using it"))?;
        let objects = Self {
            directory: data_dir.join("objects"),
            index: RwLock::default(),
            key_locks: (0..STRIPE_COUNT).map(|_| Mutex::new(())).collect(),
            key_hasher: RandomState::new(),
            // Starting from the time keeps ETags and upload ids unique across restarts.
            next_file_id: get_unix_time_ns().into(),
            stored_bytes: 0.into(),
            deleted_object_count: 0.into(),
            writeback_queue: crate::writeback::start_writeback()?,
            directory_lock,
        };
        for stripe in 0..STRIPE_COUNT {
            let directory = objects.directory.join(format!("{stripe:02x}"));
            fs::create_dir_all(&directory)?;
            for entry in fs::read_dir(directory)? {
                let name = entry?.file_name();
                if let Some(id) = name.to_str().and_then(|name| u64::from_str_radix(name, 16).ok())
                {
                    objects.recover_file(id)?;
                }
            }
        }
        Ok(objects)
    }

    fn recover_file(&self, file_id: u64) -> io::Result<()> {
        self.next_file_id.fetch_max(file_id.saturating_add(1), Ordering::Relaxed);
        let path = self.get_path(file_id);
        let mut file = File::open(&path)?;
        let mut header = [[0; 8]; 3];
        let is_committed = match file.read_exact(header.as_flattened_mut()) {
            Err(cause) if cause.kind() == io::ErrorKind::UnexpectedEof => false,
            result => result.map(|()| header[0] != [0; 8])?,
        };
        if !is_committed {
            return fs::remove_file(path);
        }
        if header[0][..7] != *MAGIC || header[0][7] != FORMAT_VERSION {
            return Err(io::Error::other(format!(
                "{} is not an object of format version {FORMAT_VERSION}",
                path.display()
            )));
        }
        let mut key = String::new();
        (&file).take(u64::from_le_bytes(header[2])).read_to_string(&mut key)?;
        let size_bytes = file.metadata()?.len() - HEADER_BYTES - key.len() as u64;
        let modified_at_ns = u64::from_le_bytes(header[1]);
        if self.get_metadata(&key).is_some_and(|other| other.modified_at_ns > modified_at_ns) {
            return fs::remove_file(path);
        }
        self.replace_entry(&key, Some(ObjectMetadata { file_id, size_bytes, modified_at_ns }))
    }

    pub fn allocate_file_id(&self) -> u64 {
        self.next_file_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn create_file(&self, key: String, file_id: u64) -> io::Result<ObjectWriter> {
        let path = self.get_path(file_id);
        let mut file = File::create_new(&path)?;
        let header = [&[0; 16], &(key.len() as u64).to_le_bytes()[..], key.as_bytes()].concat();
        let staged = StagedFile { path, file_id, key, size_bytes: 0, is_committed: false };
        file.write_all(&header)?;
        Ok(ObjectWriter { file, staged })
    }

    /// Atomically makes the file its key's object, if `check` accepts the current object.
    pub fn commit_file<E: From<io::Error>>(
        &self,
        ObjectWriter { file, mut staged }: ObjectWriter,
        check: impl FnOnce(Option<ObjectMetadata>) -> Result<(), E>,
    ) -> Result<ObjectMetadata, E> {
        let _lock = self.lock_key(&staged.key);
        let current = self.get_metadata(&staged.key);
        check(current)?;
        let modified_at_ns =
            get_unix_time_ns().max(current.map_or(0, |old| old.modified_at_ns + 1));
        file.write_all_at(
            &[MAGIC, &[FORMAT_VERSION][..], &modified_at_ns.to_le_bytes()].concat(),
            0,
        )?;
        staged.is_committed = true;
        let _ = self.writeback_queue.try_send(staged.path.clone());
        let metadata = ObjectMetadata {
            file_id: staged.file_id,
            size_bytes: staged.size_bytes,
            modified_at_ns,
        };
        self.replace_entry(&staged.key, Some(metadata))?;
        Ok(metadata)
    }

    pub fn delete_object(&self, key: &str) -> io::Result<()> {
        let _lock = self.lock_key(key);
        self.replace_entry(key, None)
    }

    pub fn get_metadata(&self, key: &str) -> Option<ObjectMetadata> {
        self.index.read().get(key).copied()
    }

    /// Returns the file positioned at the object's first byte.
    pub fn open_object(&self, key: &str) -> io::Result<Option<(ObjectMetadata, File)>> {
        let _lock = self.lock_key(key);
        let Some(metadata) = self.get_metadata(key) else { return Ok(None) };
        Ok(Some((metadata, open_contents(&self.get_path(metadata.file_id), key)?)))
    }

    pub fn list_objects(
        &self,
        prefix: &str,
        delimiter: &str,
        start_after: &str,
        max_count: usize,
    ) -> Listing {
        let index = self.index.read();
        let mut listing = Listing::default();
        let mut position = start_after.to_owned();
        loop {
            let start = if position.as_str() < prefix {
                Bound::Included(prefix)
            } else {
                Bound::Excluded(position.as_str())
            };
            let next = index.range::<str, _>((start, Bound::Unbounded)).next();
            let Some((key, metadata)) = next.filter(|(key, _)| key.starts_with(prefix)) else {
                return listing;
            };
            if listing.objects.len() + listing.common_prefixes.len() >= max_count {
                listing.next_start_after = Some(position);
                return listing;
            }
            match key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty()) {
                Some(offset) => {
                    let common_prefix = &key[..prefix.len() + offset + delimiter.len()];
                    listing.common_prefixes.push(common_prefix.into());
                    position = format!("{common_prefix}{}", char::MAX).max(key.clone());
                }
                None => {
                    listing.objects.push((key.clone(), *metadata));
                    position.clone_from(key);
                }
            }
        }
    }

    /// The number of objects, and their size.
    pub fn get_usage(&self) -> (u64, u64) {
        (self.index.read().len() as u64, self.stored_bytes.load(Ordering::Relaxed))
    }

    fn replace_entry(&self, key: &str, metadata: Option<ObjectMetadata>) -> io::Result<()> {
        let replaced = match metadata {
            Some(metadata) => {
                self.stored_bytes.fetch_add(metadata.size_bytes, Ordering::Relaxed);
                self.index.write().insert(key.into(), metadata)
            }
            None => self.index.write().remove(key),
        };
        let Some(replaced) = replaced else { return Ok(()) };
        self.deleted_object_count.fetch_add(metadata.is_none().into(), Ordering::Relaxed);
        self.stored_bytes.fetch_sub(replaced.size_bytes, Ordering::Relaxed);
        fs::remove_file(self.get_path(replaced.file_id))
    }

    fn lock_key(&self, key: &str) -> MutexGuard<'_, ()> {
        self.key_locks[(self.key_hasher.hash_one(key) % STRIPE_COUNT) as usize].lock()
    }

    fn get_path(&self, file_id: u64) -> PathBuf {
        self.directory.join(format!("{:02x}/{file_id:016x}", file_id % STRIPE_COUNT))
    }
}

fn open_contents(path: &Path, key: &str) -> io::Result<File> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(HEADER_BYTES + key.len() as u64))?;
    Ok(file)
}

fn get_unix_time_ns() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |time| time.as_nanos() as u64)
}
