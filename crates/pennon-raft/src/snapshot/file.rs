//! A snapshot file: a header, a frame with the metadata, frames of state, and an empty frame.
//! Every function here blocks.

use std::io::{self, Cursor, Read, Write};

use crate::frame::{self, Magic};
use crate::types::SnapshotMeta;
use crate::{FileSystem, WritableFile};

const MAGIC: &Magic = b"PNRAFTSN";
/// A log fsync can wait for the dirty pages of a snapshot, so they are kept few.
const SYNC_INTERVAL_BYTES: u64 = 4 << 20;

pub struct FileWriter {
    file: Box<dyn WritableFile>,
    chunk: Vec<u8>,
    chunk_bytes: usize,
    state_bytes: u64,
    synced_bytes: u64,
}

impl FileWriter {
    pub fn create(
        file_system: &dyn FileSystem,
        name: &str,
        meta: &SnapshotMeta,
        chunk_bytes: usize,
    ) -> io::Result<Self> {
        let mut start = frame::encode_header(MAGIC);
        frame::append_message(&mut start, meta)?;
        let mut file = file_system.create_file(name)?;
        file.write_all(&start)?;
        Ok(Self { file, chunk: Vec::new(), chunk_bytes, state_bytes: 0, synced_bytes: 0 })
    }

    /// Makes the file complete and durable, and returns the size of the state in it.
    pub fn finish(mut self) -> io::Result<u64> {
        if !self.chunk.is_empty() {
            self.write_chunk()?;
        }
        self.write_chunk()?;
        self.file.sync_data()?;
        Ok(self.state_bytes)
    }

    fn write_chunk(&mut self) -> io::Result<()> {
        let mut frame = Vec::new();
        frame::append_frame(&mut frame, &self.chunk)?;
        self.file.write_all(&frame)?;
        self.state_bytes += self.chunk.len() as u64;
        self.chunk.clear();
        if self.state_bytes - self.synced_bytes >= SYNC_INTERVAL_BYTES {
            self.file.sync_data()?;
            self.synced_bytes = self.state_bytes;
        }
        Ok(())
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = bytes.len().min(self.chunk_bytes - self.chunk.len());
        self.chunk.extend_from_slice(&bytes[..count]);
        if self.chunk.len() == self.chunk_bytes {
            self.write_chunk()?;
        }
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct FileReader {
    pub meta: SnapshotMeta,
    file: Box<dyn Read + Send>,
    chunk: Cursor<Vec<u8>>,
    is_finished: bool,
}

impl FileReader {
    pub fn open(file_system: &dyn FileSystem, name: &str) -> io::Result<Self> {
        let mut file = file_system.open_file(name)?;
        frame::read_header(&mut file, MAGIC)?;
        let meta = frame::read_message(&mut file)?;
        Ok(Self { meta, file, chunk: Cursor::default(), is_finished: false })
    }

    /// Returns the next verified chunk of state, which is empty at the end.
    pub fn read_chunk(&mut self) -> io::Result<Vec<u8>> {
        let chunk = if self.is_finished { Vec::new() } else { frame::read_frame(&mut self.file)? };
        self.is_finished = chunk.is_empty();
        Ok(chunk)
    }
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.chunk.position() == self.chunk.get_ref().len() as u64 {
            self.chunk = Cursor::new(self.read_chunk()?);
        }
        self.chunk.read(buffer)
    }
}
