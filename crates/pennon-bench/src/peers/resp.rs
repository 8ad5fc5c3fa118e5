//! The part of Valkey's protocol (RESP) that `MGET` and `MSET` need: arrays of bulk strings.

use std::{cell::RefCell, collections::VecDeque, io, net::SocketAddr, ops::Range, rc::Rc};

use bytes::{Bytes, BytesMut};
use smallvec::SmallVec;
use tokio::{
    net::TcpStream,
    sync::{Mutex, oneshot},
};

const READ_BYTES: usize = 96 << 10;

/// The position of each string of an array, or `None` for a null.
pub type Elements = SmallVec<[Option<Range<usize>>; 12]>;

/// Has the contract of [`parse_message`].
type ReplyParser = fn(&[u8]) -> io::Result<Option<(Elements, usize)>>;

pub fn encode_key(table: u32, id: u64) -> [u8; 8] {
    (u64::from(table) << 40 | id).to_le_bytes()
}

pub fn decode_key(key: &[u8]) -> Option<(usize, usize)> {
    let key = u64::from_le_bytes(key.try_into().ok()?);
    Some(((key >> 40) as usize, (key & ((1 << 40) - 1)) as usize))
}

pub fn push_header(output: &mut Vec<u8>, marker: u8, count: usize) {
    output.push(marker);
    let digit_count = count.checked_ilog10().unwrap_or(0) + 1;
    output
        .extend((0..digit_count).rev().map(|digit| b'0' + (count / 10usize.pow(digit) % 10) as u8));
    output.extend_from_slice(b"\r\n");
}

pub fn push_string(output: &mut Vec<u8>, value: &[u8]) {
    push_header(output, b'$', value.len());
    output.extend_from_slice(value);
    output.extend_from_slice(b"\r\n");
}

/// Parses one array, or one status line as an empty array. Returns its elements and its size, or
/// `None` if `input` does not hold all of it yet.
pub fn parse_message(input: &[u8]) -> io::Result<Option<(Elements, usize)>> {
    let mut offset = 0;
    let read_line = |offset: &mut usize| {
        let remainder = input.get(*offset..)?;
        let line = &remainder[..remainder.iter().position(|&byte| byte == b'\n')?];
        *offset += line.len() + 1;
        Some(line.trim_ascii_end())
    };
    let parse_count = |line: &[u8], marker: &[u8]| {
        let count = line
            .strip_prefix(marker)
            .and_then(|digits| str::from_utf8(digits).ok()?.parse::<u32>().ok());
        count.ok_or_else(|| io::Error::other(format!("unexpected line `{}`", line.escape_ascii())))
    };
    let Some(line) = read_line(&mut offset) else { return Ok(None) };
    let element_count = if line.starts_with(b"+") { 0 } else { parse_count(line, b"*")? };
    let mut elements = Elements::new();
    for _ in 0..element_count {
        match read_line(&mut offset) {
            None => return Ok(None),
            Some(b"$-1") => elements.push(None),
            Some(line) => {
                let length = parse_count(line, b"$")? as usize;
                elements.push(Some(offset..offset + length));
                offset += length + 2;
            }
        }
    }
    Ok((offset <= input.len()).then_some((elements, offset)))
}

/// Waits for bytes and appends them. An idle connection holds no buffer.
pub async fn read_bytes(
    stream: &TcpStream,
    buffer: &mut BytesMut,
    min_free_bytes: usize,
) -> io::Result<()> {
    loop {
        if buffer.is_empty() {
            *buffer = BytesMut::new();
        }
        stream.readable().await?;
        buffer.reserve(min_free_bytes);
        let free_bytes = buffer.capacity() - buffer.len();
        match stream.try_read_buf(buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(byte_count) => {
                if byte_count < free_bytes {
                    // A short read has drained the socket, so the next read would only fail.
                    let would_block = || Err::<(), _>(io::ErrorKind::WouldBlock.into());
                    stream.try_io(tokio::io::Interest::READABLE, would_block).ok();
                }
                return Ok(());
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}

pub async fn write_bytes(stream: &TcpStream, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        stream.writable().await?;
        match stream.try_write(bytes) {
            Ok(byte_count) => bytes = &bytes[byte_count..],
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

pub struct Reply {
    bytes: Bytes,
    elements: Elements,
}

impl Reply {
    pub fn iter_strings(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        self.elements.iter().map(|range| Some(&self.bytes[range.clone()?]))
    }
}

/// A pipelined client connection, for a single-threaded runtime.
pub struct Connection {
    stream: TcpStream,
    write_lock: Mutex<()>,
    /// The commands of the next write, and their number.
    batch: RefCell<(Vec<u8>, usize)>,
    /// `None` after a failure.
    waiters: RefCell<Option<VecDeque<oneshot::Sender<Reply>>>>,
}

impl Connection {
    pub async fn connect(address: SocketAddr, parse_reply: ReplyParser) -> io::Result<Rc<Self>> {
        let stream = pennon_transport::connect_socket(address).await?;
        let waiters = RefCell::new(Some(VecDeque::new()));
        let connection = Rc::new(Self {
            stream,
            write_lock: Mutex::new(()),
            batch: RefCell::default(),
            waiters,
        });
        let reader = connection.clone();
        tokio::task::spawn_local(async move {
            let Err(error) = reader.read_replies(parse_reply).await;
            tracing::warn!("the connection to {address} failed: {error}");
            reader.waiters.take();
        });
        Ok(connection)
    }

    async fn read_replies(&self, parse_reply: ReplyParser) -> io::Result<std::convert::Infallible> {
        let mut buffer = BytesMut::new();
        loop {
            read_bytes(&self.stream, &mut buffer, READ_BYTES).await?;
            while let Some((elements, size)) = parse_reply(&buffer)? {
                let reply = Reply { bytes: buffer.split_to(size).freeze(), elements };
                if let Some(waiter) =
                    self.waiters.borrow_mut().as_mut().and_then(VecDeque::pop_front)
                {
                    waiter.send(reply).ok();
                }
            }
        }
    }

    pub fn count_batched_commands(&self) -> usize {
        self.batch.borrow().1
    }

    /// Batched commands that start before the runtime next polls for I/O share one write.
    pub async fn send_command(&self, command: &[u8], is_batched: bool) -> io::Result<Reply> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.borrow_mut().as_mut().ok_or(io::ErrorKind::BrokenPipe)?.push_back(sender);
        self.batch.borrow_mut().0.extend_from_slice(command);
        self.batch.borrow_mut().1 += 1;
        if self.count_batched_commands() == 1 {
            if is_batched {
                tokio::task::yield_now().await;
            }
            let _write_guard = self.write_lock.lock().await;
            write_bytes(&self.stream, &self.batch.take().0).await?;
        }
        receiver.await.map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_parses_only_when_complete() {
        let mut message = Vec::new();
        push_header(&mut message, b'*', 2);
        push_string(&mut message, b"0123456789\r\n");
        message.extend_from_slice(b"$-1\r\n");
        let (elements, size) = parse_message(&message).unwrap().unwrap();
        assert_eq!((&elements[..], size), (&[Some(9..21), None][..], message.len()));
        assert!((0..size).all(|length| parse_message(&message[..length]).unwrap().is_none()));
        assert!(parse_message(b"-ERR out of memory\r\n").is_err());
    }
}
