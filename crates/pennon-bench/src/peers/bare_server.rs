//! The roofline: a single-threaded server that only gathers rows from arrays and sends them.
//!
//! It speaks `MGET` and `MSET`, so that it shares Valkey's client. It stores each row in its wire
//! form, and answers with one read and one vectored write.

use std::{
    cell::RefCell,
    io::{self, IoSlice},
    net::SocketAddr,
    rc::Rc,
};

use bytes::{Buf, BytesMut};
use smallvec::SmallVec;
use tokio::net::TcpStream;

use super::resp::{
    Elements, decode_key, parse_message, push_header, push_string, read_bytes, write_bytes,
};

const NULL: &[u8] = b"$-1\r\n";
/// Bounds the arrays that a key can make the server allocate.
const MAX_INDEX: usize = 1 << 28;

type Tables = Vec<Vec<Option<Box<[u8]>>>>;

/// Serves until the process is killed. Call it inside a `LocalSet`.
pub async fn serve_rows(address: SocketAddr) -> anyhow::Result<()> {
    anyhow::ensure!(address.ip().is_loopback(), "{address} is not a loopback address");
    let listener = pennon_proto::transport::bind_listener(address)?;
    let tables = Rc::new(RefCell::new(Tables::new()));
    loop {
        tokio::task::spawn_local(serve_connection(listener.accept().await?.0, tables.clone()));
    }
}

async fn serve_connection(stream: TcpStream, tables: Rc<RefCell<Tables>>) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let mut buffer = BytesMut::new();
    loop {
        let min_free_bytes = buffer.len().max(1024);
        read_bytes(&stream, &mut buffer, min_free_bytes).await?;
        while let Some((elements, size)) = parse_message(&buffer)? {
            let unsent_bytes =
                execute_command(&stream, &mut tables.borrow_mut(), &buffer, &elements)?;
            buffer.advance(size);
            write_bytes(&stream, &unsent_bytes).await?;
        }
    }
}

/// Returns the part of the reply that the socket has not taken.
fn execute_command(
    stream: &TcpStream,
    tables: &mut Tables,
    input: &[u8],
    elements: &Elements,
) -> io::Result<Vec<u8>> {
    let mut arguments = elements.iter().flatten().map(|range| &input[range.clone()]);
    match arguments.next() {
        Some(b"MGET") => {
            let mut header = Vec::with_capacity(16);
            push_header(&mut header, b'*', elements.len() - 1);
            let rows = arguments.map(|key| {
                let row =
                    decode_key(key).and_then(|(table, id)| tables.get(table)?.get(id)?.as_deref());
                row.unwrap_or(NULL)
            });
            let mut slices: SmallVec<[_; 16]> =
                std::iter::once(&header[..]).chain(rows).map(IoSlice::new).collect();
            let sent_bytes = match stream.try_write_vectored(&slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
                result => result?,
            };
            let mut slices = &mut slices[..];
            IoSlice::advance_slices(&mut slices, sent_bytes);
            Ok(slices.iter().map(|slice| &**slice).collect::<Vec<_>>().concat())
        }
        Some(b"MSET") => {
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
            Ok(b"+OK\r\n".to_vec())
        }
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}
