//! Sends one fetch to Pennon or to a peer, and returns its rows undecoded.

use anyhow::Result;
use pennon_client::{ClientOptions, ExtraAttemptCounts, FetchedRows, Table};
use pennon_core::{RowId, Version, error};
use pennon_proto::service::{RowSelector, VersionSelector};

use crate::{
    generator::Generator,
    peers::{PeerClient, PeerReply},
    protocol::{LoadedTable, Target, WorkerSetup},
    service::{Credentials, Endpoint, retry_transient, select_keys},
    workload::Columns,
};

/// A fetch that takes longer has failed.
pub const FETCH_TIMEOUT_S: f64 = 1.0;

pub enum Reader {
    Pennon {
        tables: Vec<Table>,
        /// To fetch by row id: the rows of a loaded fragment, and each table's first row ids.
        row_id_map: Option<(u64, Vec<Vec<u64>>)>,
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
        let client = endpoint.connect_with_options(options).await?;
        retry_transient(|| client.open_connections()).await?;
        // The listing gives each handle its placement, which saves a lookup for each table.
        let summaries = retry_transient(|| client.list_tables(Vec::new())).await?;
        let listed_tables: Vec<_> =
            summaries.into_iter().map(|summary| client.open_summarized_table(summary)).collect();
        let handles = tables.iter().map(|table| client.get_table(table.id)).collect();
        drop(listed_tables);
        let row_id_map = setup.options.take.then(|| {
            let first_row_ids = tables.iter().map(|table| table.first_row_ids.clone());
            (generator.workload.data.rows_per_fragment, first_row_ids.collect())
        });
        Ok(Self::Pennon { tables: handles, row_id_map })
    }

    pub fn count_extra_attempts(&self) -> ExtraAttemptCounts {
        match self {
            Self::Pennon { tables, .. } => tables[0].get_client().count_extra_attempts(),
            Self::Peer(_) => ExtraAttemptCounts::default(),
        }
    }

    pub async fn fetch_rows(
        &self,
        table: u32,
        version: VersionSelector,
        ids: &[u64],
        columns: Columns,
    ) -> pennon_core::Result<Answer> {
        match self {
            Self::Pennon { tables, row_id_map } => {
                let rows = match row_id_map {
                    None => select_keys(ids),
                    Some((fragment_rows, first_row_ids)) => {
                        let first_row_ids = &first_row_ids[table as usize];
                        let translate = |id: &u64| {
                            RowId(first_row_ids[(id / fragment_rows) as usize] + id % fragment_rows)
                        };
                        RowSelector::RowIds(ids.iter().map(translate).collect())
                    }
                };
                tables[table as usize]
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
