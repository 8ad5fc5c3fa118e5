//! Messages between the coordinator and its workers. They carry no commands and no credentials.

use std::{collections::BTreeMap, net::SocketAddr};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use pennon_core::{NodeId, TableId, Version};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::net::{
    TcpStream,
    tcp::{OwnedReadHalf, OwnedWriteHalf},
};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::{
    check::CommitOutcome, peers::PeerKind, service::Credentials, statistics::FetchStatistics,
    workload::WorkloadSource,
};

/// The first message of a worker. Its second is a [`Challenge`].
pub const PROTOCOL_NAME: &str = "pennon bench worker 6";
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// The servers that answer fetches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    Pennon { urls: Vec<String> },
    Peer { kind: PeerKind, addresses: Vec<SocketAddr> },
}

/// Departures from the traffic of `workloads/README.md`.
#[derive(Clone, Copy, Debug, Default, clap::Args, Serialize, Deserialize)]
pub struct ReadOptions {
    /// Asks for session consistency where the workload asks for the latest version
    #[arg(long)]
    pub session: bool,
    /// Fetches by row id (take) instead of by key (get). Requires write.rate=0
    #[arg(long)]
    pub take: bool,
    /// Keeps this many fetches in flight for each connection, ignoring read.rate's arrival times
    #[arg(long, value_name = "DEPTH")]
    pub saturate: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WorkerSetup {
    pub source: WorkloadSource,
    pub target: Target,
    pub options: ReadOptions,
    pub worker_index: u64,
    pub worker_count: u64,
    /// The reader clients of this worker, and the connections of each.
    pub client_count: usize,
    pub connections_per_node: usize,
    /// Agents are assigned to these in turn. `client_count` is a multiple of their number.
    pub zones: Vec<String>,
    /// Table `t` is named `<prefix><t>`.
    pub table_name_prefix: String,
    /// Whether an earlier run has loaded and preloaded the tables.
    pub reuses_tables: bool,
    /// Whether the worker reads the coordinator's monotonic clock.
    pub is_same_machine: bool,
}

/// A random value of one worker. It keeps a recorded [`SignedSetup`] from being replayed.
pub type Challenge = [u8; 32];

/// A worker sends its API key to the URLs in its setup, so it accepts a setup only from a
/// coordinator that already has that key. The MAC covers the URLs, so a relay cannot change them.
#[derive(Debug, Serialize, Deserialize)]
pub struct SignedSetup {
    setup: WorkerSetup,
    mac: [u8; 32],
}

impl SignedSetup {
    pub fn new(setup: WorkerSetup, challenge: &Challenge, credentials: &Credentials) -> Self {
        Self { mac: Self::compute_mac(&setup, challenge, credentials).into(), setup }
    }

    pub fn verify_setup(
        self,
        challenge: &Challenge,
        credentials: &Credentials,
    ) -> Result<WorkerSetup> {
        // `Hash` compares in constant time.
        ensure!(
            Self::compute_mac(&self.setup, challenge, credentials) == self.mac,
            "the coordinator did not prove that it has this worker's API key"
        );
        Ok(self.setup)
    }

    fn compute_mac(
        setup: &WorkerSetup,
        challenge: &Challenge,
        credentials: &Credentials,
    ) -> blake3::Hash {
        let api_key = credentials.api_key.as_deref().unwrap_or_default();
        let mac_key = blake3::derive_key("pennon bench worker setup", api_key.as_bytes());
        blake3::keyed_hash(&mac_key, &encode_message(&(challenge, setup)))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LoadedTable {
    pub id: TableId,
    pub version: Version,
    /// The row id of the first row of each loaded fragment, in order of the rows' keys.
    pub first_row_ids: Vec<u64>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToWorker {
    /// Answered with `Loaded`.
    Load(SignedSetup),
    /// Answered with `Ready`.
    Connect(Vec<LoadedTable>),
    /// Answered with `Ready`.
    Preload,
    /// Starts the warm-up at this time of the coordinator's monotonic clock. Answered with
    /// `Finished`, once the watermark has passed every answer.
    Start {
        origin_s: f64,
    },
    Outcomes {
        outcomes: Vec<CommitOutcome>,
        watermark_s: f64,
    },
    ProbeReply {
        sent_s: f64,
        remote_s: f64,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToCoordinator {
    Loaded(Vec<(u32, LoadedTable)>),
    Ready,
    Probe {
        sent_s: f64,
    },
    /// The fetches that each node has answered since the last message.
    Progress(BTreeMap<NodeId, u64>),
    Finished(Box<FetchStatistics>),
    Failed(String),
}

pub struct MessageReader(FramedRead<OwnedReadHalf, LengthDelimitedCodec>);
pub struct MessageWriter(FramedWrite<OwnedWriteHalf, LengthDelimitedCodec>);

pub fn split_stream(stream: TcpStream) -> Result<(MessageReader, MessageWriter)> {
    stream.set_nodelay(true)?;
    let (reader, writer) = stream.into_split();
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_MESSAGE_BYTES).new_codec();
    Ok((
        MessageReader(FramedRead::new(reader, codec.clone())),
        MessageWriter(FramedWrite::new(writer, codec)),
    ))
}

pub fn encode_message(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("the message types are serializable").into()
}

impl MessageReader {
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> Result<T> {
        let frame = self.0.next().await.context("the control connection is closed")??;
        Ok(postcard::from_bytes(&frame)?)
    }
}

impl MessageWriter {
    pub async fn send_encoded(&mut self, message: Bytes) -> Result<()> {
        self.0.send(message).await.context("cannot write to the control connection")
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> Result<()> {
        self.send_encoded(encode_message(message)).await
    }
}

impl WorkerSetup {
    /// Whether this worker has the table or the agent with this index.
    pub fn owns_index(&self, index: u64) -> bool {
        index % self.worker_count == self.worker_index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn setup_is_bound_to_the_key_the_challenge_and_the_urls() {
        let build_credentials =
            |key: &str| Credentials { api_key: Some(key.into()), ca_file: None };
        let sign_setup = || {
            let setup = WorkerSetup {
                zones: Vec::new(),
                source: WorkloadSource(String::new()),
                target: Target::Pennon { urls: vec!["http://cache".into()] },
                options: ReadOptions::default(),
                worker_index: 0,
                worker_count: 1,
                client_count: 1,
                connections_per_node: 1,
                table_name_prefix: String::new(),
                reuses_tables: false,
                is_same_machine: false,
            };
            SignedSetup::new(setup, &[1; 32], &build_credentials("key"))
        };
        assert!(sign_setup().verify_setup(&[1; 32], &build_credentials("key")).is_ok());
        assert!(sign_setup().verify_setup(&[1; 32], &build_credentials("other")).is_err());
        assert!(sign_setup().verify_setup(&[2; 32], &build_credentials("key")).is_err());
        let mut redirected = sign_setup();
        redirected.setup.target = Target::Pennon { urls: vec!["http://other".into()] };
        assert!(redirected.verify_setup(&[1; 32], &build_credentials("key")).is_err());
    }
}
