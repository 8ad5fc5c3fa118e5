//! Reads and loads rows on a peer's servers. Table `t` is on server `t % server count`.

use std::{cell::Cell, io, net::SocketAddr, rc::Rc, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use pennon_client::{IndexPool, MAX_READ_BATCH_SIZE};
use pennon_rows::EncodedRows;

use super::{
    PeerKind, memcached,
    resp::{self, Connection, Reply, encode_key, push_header, push_string},
};
use crate::clock::sleep_for;

const MAX_CONCURRENT_SET_COUNT: usize = 64;
/// Memcached refuses rows until it has moved older ones to the disk.
const SET_RETRY_DELAY_S: f64 = 0.02;
const MAX_SET_ATTEMPT_COUNT: usize = 1500;

pub struct PeerClient {
    kind: PeerKind,
    servers: Vec<ServerConnections>,
}

struct ServerConnections {
    connections: Vec<Rc<Connection>>,
    last_index: Cell<usize>,
    /// The connections that carry no command. `None` if commands are pipelined.
    idle_connections: Option<Arc<IndexPool>>,
}

impl PeerClient {
    pub async fn connect(
        kind: PeerKind,
        addresses: &[SocketAddr],
        connections_per_server: usize,
        is_pipelined: bool,
    ) -> io::Result<Self> {
        let parse_reply =
            if kind == PeerKind::Memcached { memcached::parse_reply } else { resp::parse_message };
        let mut servers = Vec::new();
        for &address in addresses {
            let mut connections = Vec::new();
            for _ in 0..connections_per_server {
                connections.push(Connection::connect(address, parse_reply).await?);
            }
            let idle_connections = (!is_pipelined).then(|| IndexPool::new(connections.len()));
            servers.push(ServerConnections {
                connections,
                last_index: Cell::new(0),
                idle_connections,
            });
        }
        Ok(Self { kind, servers })
    }

    /// Takes the connections in turn, one for each batch, as Pennon's client does.
    async fn send_command(&self, table: u32, command: &[u8]) -> io::Result<Reply> {
        let ServerConnections { connections, last_index, idle_connections } =
            &self.servers[table as usize % self.servers.len()];
        if let Some(pool) = idle_connections {
            let guard = pool.acquire_index().await;
            return connections[guard.index].send_command(command, false).await;
        }
        if !(1..MAX_READ_BATCH_SIZE)
            .contains(&connections[last_index.get()].count_batched_commands())
        {
            last_index.set((last_index.get() + 1) % connections.len());
        }
        connections[last_index.get()].send_command(command, true).await
    }

    pub async fn get_rows(&self, table: u32, ids: &[u64]) -> io::Result<Reply> {
        if self.kind == PeerKind::Memcached {
            return self.send_command(table, &memcached::encode_get(table, ids)).await;
        }
        let mut command = Vec::with_capacity(24 + 14 * ids.len());
        push_header(&mut command, b'*', 1 + ids.len());
        push_string(&mut command, b"MGET");
        ids.iter().for_each(|&id| push_string(&mut command, &encode_key(table, id)));
        self.send_command(table, &command).await
    }

    /// Returns false if the row was present.
    async fn set_memcached_row(&self, table: u32, id: u64, row: &[u8]) -> io::Result<bool> {
        if self.get_rows(table, &[id]).await?.iter_strings().len() == 1 {
            return Ok(false);
        }
        let command = memcached::encode_set(table, id, row);
        for _ in 0..MAX_SET_ATTEMPT_COUNT {
            if self.send_command(table, &command).await?.iter_strings().len() == 0 {
                return Ok(true);
            }
            sleep_for(SET_RETRY_DELAY_S).await;
        }
        Err(io::Error::other("memcached has no memory for the rows: raise ram_ratio or disk_ratio"))
    }

    /// Returns whether the load must be repeated: memcached drops rows when it moves memory between
    /// its size classes, even with evictions off.
    pub async fn set_rows(
        &self,
        table: u32,
        first_id: u64,
        rows: &EncodedRows,
    ) -> io::Result<bool> {
        if self.kind == PeerKind::Memcached {
            let sets = stream::iter((first_id..).zip(rows.iter_rows()))
                .map(|(id, row)| self.set_memcached_row(table, id, row));
            return sets
                .buffer_unordered(MAX_CONCURRENT_SET_COUNT)
                .try_fold(false, async |any, is_new| Ok(any || is_new))
                .await;
        }
        let mut command = Vec::with_capacity(24 + rows.data.len() + 32 * rows.get_row_count());
        push_header(&mut command, b'*', 1 + 2 * rows.get_row_count());
        push_string(&mut command, b"MSET");
        for (id, row) in (first_id..).zip(rows.iter_rows()) {
            push_string(&mut command, &encode_key(table, id));
            push_string(&mut command, row);
        }
        self.send_command(table, &command).await.map(|_| false)
    }
}
