//! Messages between the coordinator and its workers. They carry no commands and no credentials.

use std::{collections::BTreeMap, net::SocketAddr};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use pennon_core::{NodeId, TableId, Version};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::net::{
    TcpStream,
    tcp::{OwnedReadHalf, OwnedWriteHalf},
};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use crate::{check::CommitOutcome, statistics::FetchStatistics, workload::WorkloadSource};

/// The first message of a worker.
pub const PROTOCOL_NAME: &str = "pennon bench worker 1";
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// The servers that answer fetches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Target {
    Pennon {
        urls: Vec<String>,
    },
    /// Valkey or bare servers.
    Peer {
        addresses: Vec<SocketAddr>,
    },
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
    pub connections_per_node: usize,
    /// Table `t` is named `<prefix><t>`.
    pub table_name_prefix: String,
    /// Whether the worker reads the coordinator's monotonic clock.
    pub is_same_machine: bool,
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
    Load(WorkerSetup),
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
