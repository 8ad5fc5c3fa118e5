//! The file from which the index is rebuilt: a header line, then a line of JSON for each change.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::objects::ObjectMetadata;
use crate::segments::ExtentAddress;

const HEADER: &str = "pennon store-sim index, format version 2\n";

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredObject(pub ObjectMetadata, pub Vec<ExtentAddress>);

pub(crate) struct IndexLog {
    file: File,
    size_bytes: u64,
    pub change_count: usize,
}

impl IndexLog {
    /// A missing file has no objects.
    pub fn read_objects(path: &Path) -> io::Result<BTreeMap<String, StoredObject>> {
        let mut objects = BTreeMap::new();
        let mut reader = match File::open(path) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(objects),
            file => BufReader::new(file?),
        };
        let mut read_line = || {
            let mut line = Vec::new();
            reader.read_until(b'\n', &mut line).map(|_| line)
        };
        if read_line()? != HEADER.as_bytes() {
            let path = path.display();
            return Err(io::Error::other(format!("{path} does not start with {HEADER:?}")));
        }
        // A killed process can leave a part of its last line.
        while let line = read_line()?
            && line.ends_with(b"\n")
        {
            match serde_json::from_slice(&line)? {
                (key, Some(object)) => objects.insert(key, object),
                (key, None) => objects.remove::<String>(&key),
            };
        }
        Ok(objects)
    }

    /// Atomically replaces the file at `path`.
    pub fn create<'a>(
        path: &Path,
        objects: impl Iterator<Item = (&'a str, StoredObject)>,
    ) -> io::Result<Self> {
        let temporary_path = path.with_extension("new");
        let mut writer = BufWriter::new(File::create(&temporary_path)?);
        writer.write_all(HEADER.as_bytes())?;
        let mut change_count = 0;
        for (key, object) in objects {
            writer.write_all(&encode_change(key, Some(object))?)?;
            change_count += 1;
        }
        let mut file = writer.into_inner()?;
        let size_bytes = file.stream_position()?;
        fs::rename(temporary_path, path)?;
        Ok(Self { file, size_bytes, change_count })
    }

    /// `None` records a deletion. What a failed call leaves has no line end, and is overwritten.
    pub fn append_change(&mut self, key: &str, object: Option<StoredObject>) -> io::Result<()> {
        let line = encode_change(key, object)?;
        self.file.write_all_at(&line, self.size_bytes)?;
        self.size_bytes += line.len() as u64;
        self.change_count += 1;
        Ok(())
    }
}

fn encode_change(key: &str, object: Option<StoredObject>) -> io::Result<Vec<u8>> {
    let mut line = serde_json::to_vec(&(key, object))?;
    line.push(b'\n');
    Ok(line)
}
