//! The directory of one node, behind a trait so that the simulation runs the production log.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use tokio::sync::oneshot;

pub type BlockingTask = Box<dyn FnOnce() + Send>;

/// A flat directory. Every method but `run_blocking` may block, and is called from `run_blocking`.
pub trait FileSystem: Send + Sync + 'static {
    fn list_files(&self) -> io::Result<Vec<String>>;
    /// Creates or empties a file.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>>;
    fn open_file(&self, name: &str) -> io::Result<Box<dyn Read + Send>>;
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;
    fn remove_file(&self, name: &str) -> io::Result<()>;
    /// Makes earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;
    /// Runs `task` where it delays no asynchronous task.
    fn run_blocking(&self, task: BlockingTask) -> BoxFuture<'static, ()>;
}

/// Runs `task` with `FileSystem::run_blocking` and returns its result.
pub(crate) async fn run_io<T: Send + 'static>(
    file_system: &Arc<dyn FileSystem>,
    task: impl FnOnce(&dyn FileSystem) -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let (sender, receiver) = oneshot::channel();
    let task_file_system = file_system.clone();
    file_system.run_blocking(Box::new(move || drop(sender.send(task(&*task_file_system))))).await;
    receiver.await.unwrap_or_else(|_| Err(io::Error::other("a blocking task did not finish")))
}

/// The numbers of the files named `{prefix}{number}`, in ascending order.
pub(crate) fn list_numbered_files(
    file_system: &dyn FileSystem,
    prefix: &str,
) -> io::Result<Vec<u64>> {
    let names = file_system.list_files()?;
    let mut numbers: Vec<u64> =
        names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect();
    numbers.sort_unstable();
    Ok(numbers)
}

pub(crate) fn format_file_name(prefix: &str, number: u64) -> String {
    format!("{prefix}{number:020}")
}

pub trait WritableFile: Write + Send {
    /// Makes earlier writes durable.
    fn sync_data(&mut self) -> io::Result<()>;
}

/// Only a restart or a lagging follower reads a file, so its synced pages leave the page cache. The
/// next writes then reuse them, which in a VM is much cheaper than touching unused memory.
struct DiskFile {
    file: File,
    written_bytes: u64,
    released_bytes: u64,
}

impl Write for DiskFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes).inspect(|size| self.written_bytes += *size as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl WritableFile for DiskFile {
    fn sync_data(&mut self) -> io::Result<()> {
        const RELEASE_INTERVAL_BYTES: u64 = 2 << 20;
        self.file.sync_data()?;
        let end_offset = self.written_bytes - self.written_bytes % RELEASE_INTERVAL_BYTES;
        if std::mem::replace(&mut self.released_bytes, end_offset) < end_offset {
            #[cfg(target_os = "linux")]
            {
                use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
                // It is only advice.
                let _ = posix_fadvise(&self.file, 0, end_offset as _, POSIX_FADV_DONTNEED);
            }
        }
        Ok(())
    }
}

/// A directory on a local disk, locked against other processes.
pub struct DiskFileSystem {
    path: PathBuf,
    directory: File,
}

impl DiskFileSystem {
    /// Creates the directory if it does not exist.
    pub fn open(path: &Path) -> pennon_core::Result<Self> {
        let open_directory = || {
            fs::create_dir_all(path)?;
            let directory = File::open(path)?;
            directory.try_lock().map_err(|error| match error {
                fs::TryLockError::WouldBlock => io::Error::other("another process is using it"),
                fs::TryLockError::Error(error) => error,
            })?;
            File::open(path.join(".."))?.sync_all()?;
            io::Result::Ok(Self { path: path.to_owned(), directory })
        };
        open_directory().map_err(|error| {
            pennon_core::error!(InvalidInput, "cannot open directory {}: {error}", path.display())
        })
    }
}

impl FileSystem for DiskFileSystem {
    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        let file = File::create(self.path.join(name))?;
        Ok(Box::new(DiskFile { file, written_bytes: 0, released_bytes: 0 }))
    }

    fn open_file(&self, name: &str) -> io::Result<Box<dyn Read + Send>> {
        Ok(Box::new(File::open(self.path.join(name))?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(old_name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn run_blocking(&self, task: BlockingTask) -> BoxFuture<'static, ()> {
        let handle = tokio::task::spawn_blocking(task);
        Box::pin(async move {
            // A caller detects a task that panicked or was cancelled by its missing result.
            let _ = handle.await;
        })
    }
}
