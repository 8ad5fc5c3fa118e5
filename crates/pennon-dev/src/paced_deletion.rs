//! Deletes a lost node's files without stalling the disk, which the other local nodes share.
//!
//! A file system that discards freed blocks sends one request for each extent of up to 128 MiB, and
//! a virtual disk serves no read meanwhile. See `journal/zone-loss.md`.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    time::Duration,
};

const STEP_BYTES: u64 = 2 << 20;
const STEP_INTERVAL: Duration = Duration::from_millis(4);

/// Deletes `directory` before it returns, and frees the blocks of its large files afterwards.
pub(crate) fn delete_directory(directory: &Path) -> io::Result<()> {
    let mut files = Vec::new();
    open_large_files(directory, &mut files)?;
    fs::remove_dir_all(directory)?;
    // After an error, closing the file frees the rest.
    std::thread::spawn(|| files.into_iter().try_for_each(truncate_in_steps));
    Ok(())
}

fn open_large_files(directory: &Path, files: &mut Vec<File>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let (path, metadata) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if metadata.is_dir() {
            open_large_files(&path, files)?;
        } else if metadata.is_file() && metadata.nlink() == 1 && metadata.len() > STEP_BYTES {
            files.push(File::options().write(true).open(path)?);
        }
    }
    Ok(())
}

fn truncate_in_steps(file: File) -> io::Result<()> {
    for step_index in (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        file.set_len(step_index * STEP_BYTES)?;
        std::thread::sleep(STEP_INTERVAL);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_with_a_large_file_is_gone_when_the_call_returns() {
        let parent_directory = tempfile::tempdir().unwrap();
        let directory = parent_directory.path().join("node");
        fs::create_dir_all(directory.join("cache")).unwrap();
        File::create(directory.join("cache/data")).unwrap().set_len(1000 * STEP_BYTES).unwrap();
        delete_directory(&directory).unwrap();
        assert!(!directory.exists());
    }
}
