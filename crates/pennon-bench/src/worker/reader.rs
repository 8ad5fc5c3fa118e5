//! Sends one fetch to Pennon or to a peer, and returns its rows undecoded.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_client::{ClientOptions, ExtraAttemptCounts, FetchedRows, Table};
use pennon_core::{RowId, Version, error};
use pennon_proto::service::{RowSelector, VersionSelector};

use crate::{
    generator::Generator,
    peers::{PeerClient, PeerReply},
    protocol::{LoadedTable, Target, WorkerSetup},
    service::{Credentials, Endpoint, retry_transient, select_multiplied_keys},
    workload::Columns,
};

/// A fetch that takes longer has failed.
pub const FETCH_TIMEOUT_S: f64 = 1.0;

const CONCURRENT_CONNECT_COUNT: usize = 4;

pub enum Reader {
    Pennon {
        /// The handles of each client.
        clients: Vec<Vec<Table>>,
        /// To fetch by row id: the rows of a loaded fragment, and each table's first row ids.
        row_id_map: Option<(u64, Vec<Vec<u64>>)>,
        key_multiplier: u64,
    },
    Peer(PeerClient),
}

pub enum Answer {
    Pennon(FetchedRows),
    Peer(PeerReply),
}

impl Answer {
    pub fn get_version(&self) -> Version {
        match self {
            Self::Pennon(rows) => rows.get_version(),
            Self::Peer(_) => Version::FIRST,
        }
    }

    pub fn list_rows(&self) -> smallvec::SmallVec<[Option<&[u8]>; 12]> {
        match self {
            Self::Pennon(rows) => rows.reply.iter_rows().map(|row| Some(row?.1)).collect(),
            Self::Peer(reply) => reply.iter_strings().collect(),
        }
    }
}

impl Reader {
    pub async fn connect(
        generator: &Generator,
        setup: &WorkerSetup,
        credentials: &Credentials,
        tables: &[LoadedTable],
    ) -> Result<Self> {
        let connections_per_node = setup.connections_per_node;
        let urls = match &setup.target {
            Target::Pennon { urls } => urls,
            Target::Peer { kind, addresses } => {
                let is_pipelined = generator.workload.read.pipelining;
                let client =
                    PeerClient::connect(*kind, addresses, connections_per_node, is_pipelined);
                return Ok(Self::Peer(client.await?));
            }
        };
        let endpoint = Endpoint { urls: urls.clone(), credentials: credentials.clone() };
        let options = ClientOptions {
            pipelines_reads: generator.workload.read.pipelining,
            ..endpoint.build_options(connections_per_node, FETCH_TIMEOUT_S)?
        };
        let clients = stream::iter(0..setup.client_count).map(async |client_index| {
            // Every agent of the client is in the zone of its first.
            let first_agent =
                client_index * setup.worker_count as usize + setup.worker_index as usize;
            let zone =
                first_agent.checked_rem(setup.zones.len()).map(|index| setup.zones[index].clone());
            let client =
                endpoint.connect_with_options(ClientOptions { zone, ..options.clone() }).await?;
            retry_transient(|| client.open_connections()).await?;
            // The listing gives each handle its placement, which saves a lookup for each table.
            let summaries = retry_transient(|| client.list_tables(Vec::new())).await?;
            let _listed_tables: Vec<_> = summaries
                .into_iter()
                .map(|summary| client.open_summarized_table(summary))
                .collect();
            anyhow::Ok(tables.iter().map(|table| client.get_table(table.id)).collect())
        });
        let clients = clients.buffer_unordered(CONCURRENT_CONNECT_COUNT).try_collect().await?;
        let row_id_map = setup.options.take.then(|| {
            let first_row_ids = tables.iter().map(|table| table.first_row_ids.clone());
            (generator.workload.data.rows_per_fragment, first_row_ids.collect())
        });
        let key_multiplier = generator.workload.data.get_key_multiplier();
        Ok(Self::Pennon { clients, row_id_map, key_multiplier })
    }

    pub fn count_extra_attempts(&self) -> ExtraAttemptCounts {
        match self {
            Self::Pennon { clients, .. } => {
                let counts =
                    clients.iter().map(|tables| tables[0].get_client().count_extra_attempts());
                counts.fold(ExtraAttemptCounts::default(), |total, counts| ExtraAttemptCounts {
                    hedge_count: total.hedge_count + counts.hedge_count,
                    retry_count: total.retry_count + counts.retry_count,
                })
            }
            Self::Peer(_) => ExtraAttemptCounts::default(),
        }
    }

    /// `agent_index` counts the agents of this worker.
    pub async fn fetch_rows(
        &self,
        agent_index: usize,
        table: u32,
        version: VersionSelector,
        ids: &[u64],
        columns: Columns,
    ) -> pennon_core::Result<Answer> {
        match self {
            Self::Pennon { clients, row_id_map, key_multiplier } => {
                let rows = match row_id_map {
                    None => select_multiplied_keys(ids, *key_multiplier),
                    Some((fragment_rows, first_row_ids)) => {
                        let first_row_ids = &first_row_ids[table as usize];
                        let translate = |id: &u64| {
                            RowId(first_row_ids[(id / fragment_rows) as usize] + id % fragment_rows)
                        };
                        RowSelector::RowIds(ids.iter().map(translate).collect())
                    }
                };
                clients[agent_index % clients.len()][table as usize]
                    .fetch(version, rows, columns.get_projection())
                    .await
                    .map(Answer::Pennon)
            }
            Self::Peer(client) => {
                let result = client.get_rows(table, ids).await;
                result
                    .map(Answer::Peer)
                    .map_err(|cause| error!(Unavailable, "the peer's read failed: {cause}"))
            }
        }
    }
}
