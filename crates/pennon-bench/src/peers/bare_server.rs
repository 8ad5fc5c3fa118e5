//! The roofline: a single-threaded server that only gathers rows from arrays and sends them.
//!
//! It speaks `MGET` and `MSET`, so that it shares Valkey's client. It stores each row in its wire
//! form, answers the commands of one read with one vectored write, and polls as a cache node does.

use std::{
    cell::RefCell,
    io::{self, IoSlice},
    net::SocketAddr,
    rc::Rc,
    time::Duration,
};

use bytes::{Buf, BytesMut};
use pennon_transport::set_poll_interval;
use smallvec::SmallVec;
use tokio::net::TcpStream;

use super::resp::{
    Elements, decode_key, parse_message, push_header, push_string, read_bytes, write_bytes,
};

const NULL: &[u8] = b"$-1\r\n";
/// Bounds the arrays that a key can make the server allocate.
const MAX_INDEX: usize = 1 << 28;
const MIN_POLLED_CONNECTION_COUNT: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

type Tables = Vec<Vec<Option<Box<[u8]>>>>;

/// Serves until the process is killed. Call it on a `LocalRuntime`.
pub async fn serve_rows(address: SocketAddr) -> anyhow::Result<()> {
    let listener = pennon_transport::bind_listener(address)?;
    let tables = Rc::new(RefCell::new(Tables::new()));
    loop {
        tokio::task::spawn_local(serve_connection(listener.accept().await?.0, tables.clone()));
        if Rc::strong_count(&tables) > MIN_POLLED_CONNECTION_COUNT {
            set_poll_interval(POLL_INTERVAL);
        }
    }
}

async fn serve_connection(stream: TcpStream, tables: Rc<RefCell<Tables>>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut buffer = BytesMut::new();
    loop {
        let min_free_bytes = buffer.len().max(2048);
        read_bytes(&stream, &mut buffer, min_free_bytes).await?;
        let (mut commands, mut offset) = (SmallVec::<[Command; 4]>::new(), 0);
        while let Some((elements, size)) = parse_message(&buffer[offset..])? {
            let command = Command { input: &buffer[offset..], elements };
            if command.is_write() {
                store_rows(&mut tables.borrow_mut(), &command)?;
            }
            commands.push(command);
            offset += size;
        }
        let unsent_bytes = send_replies(&stream, &tables.borrow(), &commands)?;
        drop(commands);
        buffer.advance(offset);
        write_bytes(&stream, &unsent_bytes).await?;
    }
}

struct Command<'a> {
    input: &'a [u8],
    elements: Elements,
}

impl Command<'_> {
    /// Starts with the command's name.
    fn iter_strings(&self) -> impl Iterator<Item = &[u8]> {
        self.elements.iter().flatten().map(|range| &self.input[range.clone()])
    }

    fn is_write(&self) -> bool {
        self.iter_strings().next() == Some(b"MSET")
    }
}

fn store_rows(tables: &mut Tables, command: &Command) -> io::Result<()> {
    let mut arguments = command.iter_strings().skip(1);
    while let (Some(key), Some(row)) = (arguments.next(), arguments.next()) {
        let key = decode_key(key).filter(|&(table, id)| table.max(id) < MAX_INDEX);
        let (table, id) = key.ok_or(io::ErrorKind::InvalidInput)?;
        tables.resize(tables.len().max(table + 1), Vec::new());
        let rows = &mut tables[table];
        rows.resize(rows.len().max(id + 1), None);
        let mut encoded_row = Vec::with_capacity(row.len() + 12);
        push_string(&mut encoded_row, row);
        rows[id] = Some(encoded_row.into());
    }
    Ok(())
}

/// Returns the part of the replies that the socket has not taken.
fn send_replies(stream: &TcpStream, tables: &Tables, commands: &[Command]) -> io::Result<Vec<u8>> {
    let build_header = |command: &Command| {
        let mut header = Vec::with_capacity(16);
        match command.iter_strings().next() {
            Some(b"MGET") => push_header(&mut header, b'*', command.elements.len() - 1),
            Some(b"MSET") => header.extend_from_slice(b"+OK\r\n"),
            _ => return Err(io::ErrorKind::Unsupported),
        }
        Ok(header)
    };
    let headers = commands.iter().map(build_header).collect::<Result<SmallVec<[_; 4]>, _>>()?;
    let mut slices = SmallVec::<[_; 48]>::new();
    for (command, header) in commands.iter().zip(&headers) {
        slices.push(IoSlice::new(header));
        if !command.is_write() {
            slices.extend(command.iter_strings().skip(1).map(|key| {
                let row =
                    decode_key(key).and_then(|(table, id)| tables.get(table)?.get(id)?.as_deref());
                IoSlice::new(row.unwrap_or(NULL))
            }));
        }
    }
    if slices.is_empty() {
        return Ok(Vec::new());
    }
    let sent_bytes = match stream.try_write_vectored(&slices) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
        result => result?,
    };
    let mut slices = &mut slices[..];
    IoSlice::advance_slices(&mut slices, sent_bytes);
    Ok(slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat())
}
