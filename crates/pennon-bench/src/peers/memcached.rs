//! The part of memcached's text protocol that `get` and `set` need.

use std::io::{self, Write};

use super::resp::{Elements, encode_key};

fn push_key(command: &mut Vec<u8>, table: u32, id: u64) {
    write!(command, " {:x}", u64::from_le_bytes(encode_key(table, id))).expect("a vector has room");
}

pub fn encode_get(table: u32, ids: &[u64]) -> Vec<u8> {
    let mut command = Vec::with_capacity(8 + 16 * ids.len());
    command.extend_from_slice(b"get");
    ids.iter().for_each(|&id| push_key(&mut command, table, id));
    command.extend_from_slice(b"\r\n");
    command
}

pub fn encode_set(table: u32, id: u64, row: &[u8]) -> Vec<u8> {
    let mut command = b"set".to_vec();
    push_key(&mut command, table, id);
    [&command, format!(" 0 0 {}\r\n", row.len()).as_bytes(), row, b"\r\n"].concat()
}

/// As [`super::resp::parse_message`]. A `get` omits its absent keys. A `set` has no element if it
/// succeeded, and one null if the server had no free memory.
pub fn parse_reply(input: &[u8]) -> io::Result<Option<(Elements, usize)>> {
    let (mut elements, mut offset) = (Elements::new(), 0);
    loop {
        let remainder = input.get(offset..).unwrap_or_default();
        let Some(end) = remainder.iter().position(|&byte| byte == b'\n') else { return Ok(None) };
        offset += end + 1;
        let line = match remainder[..end].trim_ascii_end() {
            b"END" | b"STORED" => return Ok(Some((elements, offset))),
            b"SERVER_ERROR out of memory storing object" => {
                return Ok(Some((Elements::from_elem(None, 1), offset)));
            }
            line => line,
        };
        let length = line.strip_prefix(b"VALUE ").and_then(|fields| {
            str::from_utf8(fields).ok()?.rsplit_once(' ')?.1.parse::<u32>().ok()
        });
        let length = length
            .ok_or_else(|| io::Error::other(format!("unexpected line `{}`", line.escape_ascii())))?
            as usize;
        elements.push(Some(offset..offset + length));
        offset += length + 2;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_parses_only_when_complete() {
        let reply = b"VALUE a 0 5\r\nEND\r\n\r\nEND\r\n";
        let (elements, size) = parse_reply(reply).unwrap().unwrap();
        assert_eq!((&elements[..], size), (&[Some(13..18)][..], reply.len()));
        assert!((0..size).all(|length| parse_reply(&reply[..length]).unwrap().is_none()));
        assert!(parse_reply(b"CLIENT_ERROR bad command line format\r\n").is_err());
    }
}
