//! Reads and loads rows on Valkey or bare servers. Table `t` is on server `t % server count`.

use std::{cell::Cell, io, net::SocketAddr, rc::Rc};

use pennon_client::MAX_READ_BATCH_SIZE;
use pennon_rows::EncodedRows;

use super::resp::{Connection, Reply, encode_key, push_header, push_string};

pub struct PeerClient {
    /// The connections to each server, and the index of the last one used.
    pools: Vec<(Vec<Rc<Connection>>, Cell<usize>)>,
}

impl PeerClient {
    pub async fn connect(
        addresses: &[SocketAddr],
        connections_per_server: usize,
    ) -> io::Result<Self> {
        let mut pools = Vec::new();
        for &address in addresses {
            let mut connections = Vec::new();
            for _ in 0..connections_per_server {
                connections.push(Connection::connect(address).await?);
            }
            pools.push((connections, Cell::new(0)));
        }
        Ok(Self { pools })
    }

    /// Takes the connections in turn, one for each batch, as Pennon's client does.
    fn choose_connection(&self, table: u32) -> &Connection {
        let (connections, index) = &self.pools[table as usize % self.pools.len()];
        if !(1..MAX_READ_BATCH_SIZE).contains(&connections[index.get()].count_batched_commands()) {
            index.set((index.get() + 1) % connections.len());
        }
        &connections[index.get()]
    }

    pub async fn get_rows(&self, table: u32, ids: &[u64]) -> io::Result<Reply> {
        let mut command = Vec::with_capacity(24 + 14 * ids.len());
        push_header(&mut command, b'*', 1 + ids.len());
        push_string(&mut command, b"MGET");
        ids.iter().for_each(|&id| push_string(&mut command, &encode_key(table, id)));
        self.choose_connection(table).send_command(&command).await
    }

    pub async fn set_rows(&self, table: u32, first_id: u64, rows: &EncodedRows) -> io::Result<()> {
        let mut command = Vec::with_capacity(24 + rows.data.len() + 32 * rows.get_row_count());
        push_header(&mut command, b'*', 1 + 2 * rows.get_row_count());
        push_string(&mut command, b"MSET");
        for (id, row) in (first_id..).zip(rows.iter_rows()) {
            push_string(&mut command, &encode_key(table, id));
            push_string(&mut command, row);
        }
        self.choose_connection(table).send_command(&command).await.map(drop)
    }
}
