//! Splits an Arrow IPC stream, as it arrives, into segments that are IPC streams themselves.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    StreamExt,
    stream::{BoxStream, Fuse},
};
use pennon_core::{Result, ensure, error};
use pennon_rows::{IpcMessageKind, build_stream_error, describe_ipc_message};

use super::spool::{MAX_BUFFER_BYTES, Spool, SpoolDirectory};

/// An upload fails once its client has sent nothing for this long.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const COPY_CHUNK_BYTES: usize = 256 << 10;
pub const END_OF_STREAM: &[u8] = &[0xFF, 0xFF, 0xFF, 0xFF, 0, 0, 0, 0];

#[derive(Clone, Copy)]
pub struct SegmentLimits {
    /// A segment ends before the message that would take it past this size.
    pub target_bytes: usize,
    /// The limit on one record batch with its schema and dictionaries.
    pub max_bytes: usize,
}

/// The part of a message that precedes its body.
struct MessageHeader {
    bytes: Bytes,
    message_bytes: usize,
    kind: IpcMessageKind,
}

pub struct SegmentReader {
    chunks: Fuse<BoxStream<'static, Result<Bytes>>>,
    /// The unread part of the last chunk.
    chunk: Bytes,
    /// Holds `chunk` between segments, when the write may wait long before it reads on.
    spooled_chunk: Option<Spool>,
    directory: Arc<SpoolDirectory>,
    limits: SegmentLimits,
    /// The segment that is being received. It is `None` after the last.
    spool: Option<Spool>,
    /// The messages of `spool` that the next segment must repeat: the schema under `None`, and the
    /// current version of each dictionary under its id.
    preamble: BTreeMap<Option<i64>, Vec<Range<usize>>>,
    /// The size of `spool` before its first record batch, if it has one.
    first_batch_offset: Option<usize>,
    /// The bytes of the last message of `spool` that have not arrived.
    missing_bytes: usize,
}

impl SegmentReader {
    pub fn new(
        chunks: BoxStream<'static, Result<Bytes>>,
        directory: Arc<SpoolDirectory>,
        limits: SegmentLimits,
    ) -> Self {
        let (chunks, spool) = (chunks.fuse(), Some(directory.create_spool()));
        let (chunk, spooled_chunk, preamble, first_batch_offset, missing_bytes) =
            Default::default();
        Self {
            chunks,
            chunk,
            spooled_chunk,
            directory,
            limits,
            spool,
            preamble,
            first_batch_offset,
            missing_bytes,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.spool.is_none()
    }

    /// Receives the first message, and returns it. Call it before [`Self::receive_segment`].
    pub async fn receive_schema(&mut self) -> Result<Bytes> {
        let header = self.receive_header().await?;
        let header = header.filter(|header| header.kind == IpcMessageKind::Schema);
        let header = header.ok_or_else(|| build_stream_error("it has no schema"))?;
        self.start_message(&header).await.map(|()| header.bytes)
    }

    /// The first segment exists even if the stream has no record batch.
    pub async fn receive_segment(&mut self) -> Result<Option<Spool>> {
        while !self.is_finished() {
            self.receive_body().await?;
            let header = self.receive_header().await?;
            let Some(header) = header.filter(|it| it.kind != IpcMessageKind::EndOfStream) else {
                if self.receive_bytes(1).await?.is_some() {
                    return Err(build_stream_error("it has data after its end-of-stream marker"));
                }
                self.get_spool().append(Bytes::from_static(END_OF_STREAM)).await?;
                return Ok(self.spool.take());
            };
            let end = self.get_spool().get_size_bytes().saturating_add(header.message_bytes);
            let is_full = |offset| end - offset > self.limits.target_bytes;
            let segment = match self.first_batch_offset.is_some_and(is_full) {
                true => Some(self.start_segment().await?),
                false => None,
            };
            self.start_message(&header).await?;
            if segment.is_some() {
                let spool = self.spooled_chunk.insert(self.directory.create_spool());
                spool.append(std::mem::take(&mut self.chunk)).await?;
                return Ok(segment);
            }
        }
        Ok(None)
    }

    fn get_spool(&mut self) -> &mut Spool {
        self.spool.as_mut().expect("the stream has not ended")
    }

    /// Returns the previous segment.
    async fn start_segment(&mut self) -> Result<Spool> {
        let mut spool = self.directory.create_spool();
        let mut previous = self.spool.take().expect("the stream has not ended");
        for range in self.preamble.values_mut().flatten() {
            let new_start = spool.get_size_bytes();
            for start in range.clone().step_by(COPY_CHUNK_BYTES) {
                let end = range.end.min(start + COPY_CHUNK_BYTES);
                spool.append(previous.read(start..end).await?).await?;
            }
            *range = new_start..spool.get_size_bytes();
        }
        (self.spool, self.first_batch_offset) = (Some(spool), None);
        previous.append(Bytes::from_static(END_OF_STREAM)).await.map(|()| previous)
    }

    async fn start_message(&mut self, header: &MessageHeader) -> Result<()> {
        let start = self.get_spool().get_size_bytes();
        let range = start..start.saturating_add(header.message_bytes);
        ensure!(
            range.end <= self.limits.max_bytes,
            LimitExceeded,
            "an Arrow IPC message of {} bytes, after {start} bytes of schema and dictionaries, exceeds this node's limit of {} bytes; send smaller record batches",
            header.message_bytes,
            self.limits.max_bytes
        );
        match header.kind {
            IpcMessageKind::Schema => drop(self.preamble.insert(None, vec![range])),
            IpcMessageKind::Dictionary { id, is_delta } => {
                let ranges = self.preamble.entry(Some(id)).or_default();
                ranges.retain(|_| is_delta);
                ranges.push(range);
            }
            _ => drop(self.first_batch_offset.get_or_insert(start)),
        }
        self.missing_bytes = header.message_bytes - header.bytes.len();
        self.get_spool().append(header.bytes.clone()).await
    }

    /// Returns `None` if the stream ends before the message.
    async fn receive_header(&mut self) -> Result<Option<MessageHeader>> {
        let (mut bytes, mut memory) = (Vec::new(), self.directory.track_memory());
        loop {
            let (message_bytes, kind) = describe_ipc_message(&bytes)?;
            if let Some(kind) = kind {
                return Ok(Some(MessageHeader { bytes: bytes.into(), message_bytes, kind }));
            }
            if message_bytes > MAX_BUFFER_BYTES {
                let mut spool = self.directory.create_spool();
                spool.append(bytes.into()).await?;
                while let missing_bytes @ 1.. = message_bytes - spool.get_size_bytes() {
                    spool.append(self.receive_message_bytes(missing_bytes).await?).await?;
                }
                memory.set_size_bytes(message_bytes);
                bytes = spool.read_all().await?.into();
                continue;
            }
            match self.receive_bytes(message_bytes - bytes.len()).await? {
                Some(chunk) => bytes.extend_from_slice(&chunk),
                None if bytes.is_empty() => return Ok(None),
                None => return Err(build_stream_error("it ends inside a message")),
            }
            memory.set_size_bytes(bytes.capacity());
        }
    }

    async fn receive_body(&mut self) -> Result<()> {
        while self.missing_bytes > 0 {
            let chunk = self.receive_message_bytes(self.missing_bytes).await?;
            self.missing_bytes -= chunk.len();
            self.get_spool().append(chunk).await?;
        }
        Ok(())
    }

    async fn receive_message_bytes(&mut self, max_bytes: usize) -> Result<Bytes> {
        let chunk = self.receive_bytes(max_bytes).await?;
        chunk.ok_or_else(|| build_stream_error("it ends inside a message"))
    }

    /// From 1 to `max_bytes` bytes, or `None` at the end. A stall is a transient error, so that the
    /// write may be repeated under its transaction id.
    async fn receive_bytes(&mut self, max_bytes: usize) -> Result<Option<Bytes>> {
        if let Some(spool) = self.spooled_chunk.take() {
            self.chunk = spool.read_all().await?;
        }
        while self.chunk.is_empty() {
            // An empty slice would keep the allocation of its chunk.
            self.chunk = Bytes::new();
            match tokio::time::timeout(STALL_TIMEOUT, self.chunks.next()).await {
                Ok(Some(chunk)) => self.chunk = chunk?,
                Ok(None) => return Ok(None),
                Err(_) => {
                    return Err(error!(Unavailable, "the upload stalled for {STALL_TIMEOUT:?}"));
                }
            }
        }
        Ok(Some(self.chunk.split_to(max_bytes.min(self.chunk.len()))))
    }
}
