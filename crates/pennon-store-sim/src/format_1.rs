//! Imports the objects of a data directory of format 1, which had one file for each.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use crate::objects::{CHUNK_BYTES, Objects};

const MAGIC: &[u8; 8] = b"PNNOBJ\0\x01";
const DIRECTORY_COUNT: u64 = 64;

/// Deletes each file once it is imported, so it continues after an interruption.
pub(crate) fn import_objects(objects: &Objects, directory: &Path) -> io::Result<()> {
    let directories = (0..DIRECTORY_COUNT).map(|index| directory.join(format!("{index:02x}")));
    for directory in directories.filter(|directory| directory.is_dir()) {
        for entry in fs::read_dir(&directory)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|name| name.to_str());
            if let Some(id) = name.and_then(|name| u64::from_str_radix(name, 16).ok()) {
                import_file(objects, &path, id)?;
                fs::remove_file(path)?;
            }
        }
        // It stays if it has other files.
        let _ = fs::remove_dir(directory);
    }
    Ok(())
}

/// The file has the magic, the modification time, the key's length, the key and the contents.
fn import_file(objects: &Objects, path: &Path, id: u64) -> io::Result<()> {
    let (mut file, mut header) = (File::open(path)?, [[0; 8]; 3]);
    match file.read_exact(header.as_flattened_mut()) {
        Err(cause) if cause.kind() != io::ErrorKind::UnexpectedEof => return Err(cause),
        Ok(()) if header[0] != [0; 8] => {}
        // The object was not committed.
        _ => return Ok(()),
    }
    if header[0] != *MAGIC {
        let path = path.display();
        return Err(io::Error::other(format!("{path} is not an object of format version 1")));
    }
    let (mut key, mut extents, mut chunk) = (String::new(), Vec::new(), Vec::new());
    (&file).take(u64::from_le_bytes(header[2])).read_to_string(&mut key)?;
    while (&file).take(CHUNK_BYTES as u64).read_to_end(&mut chunk)? > 0 {
        extents.push(objects.write_buffered(&[std::mem::take(&mut chunk).into()])?);
    }
    objects.import_object(&key, id, u64::from_le_bytes(header[1]), extents)
}
