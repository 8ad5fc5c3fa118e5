//! The coordinator's side of its workers.

use std::{collections::BTreeMap, net::SocketAddr, process::Stdio, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::NodeId;
use tokio::{
    net::TcpListener,
    process::{Child, Command},
    sync::mpsc,
    task::JoinSet,
};

use crate::{
    clock::get_monotonic_s,
    protocol::{
        Challenge, MessageReader, MessageWriter, PROTOCOL_NAME, SignedSetup, ToCoordinator,
        ToWorker, WorkerSetup, encode_message, split_stream,
    },
    service::{API_KEY_VARIABLE, Credentials},
};

const JOIN_TIMEOUT: Duration = Duration::from_secs(300);
/// Over a minute of acknowledgements. A worker that falls further behind fails the run.
const SEND_QUEUE_LENGTH: usize = 65_536;

pub type FetchCounts = Arc<Mutex<BTreeMap<NodeId, u64>>>;

/// Sends to all workers. Cheap to clone.
#[derive(Clone)]
pub struct Broadcaster(Vec<mpsc::Sender<Bytes>>);

impl Broadcaster {
    pub fn count_workers(&self) -> usize {
        self.0.len()
    }

    pub fn broadcast_message(&self, message: &ToWorker) {
        let message = encode_message(message);
        // A worker that has finished or failed needs no more messages.
        self.0.iter().for_each(|sender| drop(sender.try_send(message.clone())));
    }
}

/// Dropping it closes the connections, which ends the workers.
pub struct Workers {
    pub broadcaster: Broadcaster,
    /// The fetches that each cache node has answered.
    pub fetch_counts: FetchCounts,
    credentials: Credentials,
    challenges: Vec<Challenge>,
    replies: mpsc::Receiver<Result<ToCoordinator>>,
    tasks: JoinSet<()>,
    _processes: Vec<Child>,
}

impl Workers {
    /// Waits for workers on `listen_address`. Without one, starts them on this machine.
    pub async fn start(
        count: usize,
        listen_address: Option<SocketAddr>,
        credentials: &Credentials,
    ) -> Result<Self> {
        let address = listen_address.unwrap_or(([127, 0, 0, 1], 0).into());
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?;
        let local_count = if listen_address.is_some() { 0 } else { count };
        let (reply_sender, replies) = mpsc::channel(count);
        let mut workers = Self {
            broadcaster: Broadcaster(Vec::new()),
            fetch_counts: FetchCounts::default(),
            credentials: credentials.clone(),
            challenges: Vec::new(),
            replies,
            tasks: JoinSet::new(),
            _processes: (0..local_count)
                .map(|_| spawn_worker(address, credentials))
                .collect::<Result<_>>()?,
        };
        let accept_workers = async {
            for index in 0..count {
                let (mut reader, writer) = split_stream(listener.accept().await?.0)?;
                let name: String = reader.receive_message().await?;
                ensure!(
                    name == PROTOCOL_NAME,
                    "a worker speaks {name:?}, expected {PROTOCOL_NAME:?}"
                );
                workers.challenges.push(reader.receive_message().await?);
                let (sender, receiver) = mpsc::channel(SEND_QUEUE_LENGTH);
                workers.broadcaster.0.push(sender.clone());
                let (replies, fetch_counts) = (reply_sender.clone(), workers.fetch_counts.clone());
                workers.tasks.spawn(async move {
                    let result = tokio::select! {
                        result = receive_messages(reader, sender, &replies, fetch_counts) => result,
                        result = send_messages(writer, receiver) => result,
                    };
                    if let Err(error) = result {
                        replies
                            .send(Err(error.context(format!("worker {index} failed"))))
                            .await
                            .ok();
                    }
                });
            }
            Ok(())
        };
        let result = tokio::time::timeout(JOIN_TIMEOUT, accept_workers).await;
        result.with_context(|| {
            format!("{} of {count} workers have joined", workers.broadcaster.0.len())
        })??;
        Ok(workers)
    }

    pub fn get_count(&self) -> usize {
        self.broadcaster.0.len()
    }

    pub async fn send_setup(&self, setup: WorkerSetup) -> Result<()> {
        let index = setup.worker_index as usize;
        let message =
            ToWorker::Load(SignedSetup::new(setup, &self.challenges[index], &self.credentials));
        self.broadcaster.0[index]
            .send(encode_message(&message))
            .await
            .context("a worker has exited")
    }

    /// One reply from each worker, in order of arrival.
    pub async fn collect_replies(&mut self) -> Result<Vec<ToCoordinator>> {
        let mut replies = Vec::new();
        while replies.len() < self.get_count() {
            replies.push(self.replies.recv().await.context("the workers have exited")??);
        }
        Ok(replies)
    }
}

fn spawn_worker(coordinator_address: SocketAddr, credentials: &Credentials) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(["bench", "worker", "--coordinator", &coordinator_address.to_string()]);
    // The timed phases then reuse the memory of the load, and take few page faults.
    command.env("MIMALLOC_PURGE_DELAY", "-1");
    command.env_remove(API_KEY_VARIABLE);
    command.envs(credentials.api_key.iter().map(|api_key| (API_KEY_VARIABLE, api_key)));
    if let Some(path) = &credentials.ca_file {
        command.arg("--ca-file").arg(path);
    }
    command.stdin(Stdio::null()).kill_on_drop(true).spawn().context("cannot start a worker")
}

/// Ends with `Ok` after the worker's last message.
async fn receive_messages(
    mut reader: MessageReader,
    sender: mpsc::Sender<Bytes>,
    replies: &mpsc::Sender<Result<ToCoordinator>>,
    fetch_counts: FetchCounts,
) -> Result<()> {
    loop {
        match reader.receive_message().await? {
            ToCoordinator::Probe { sent_s } => {
                sender
                    .send(encode_message(&ToWorker::ProbeReply {
                        sent_s,
                        remote_s: get_monotonic_s(),
                    }))
                    .await?;
            }
            ToCoordinator::Progress(counts) => {
                let mut totals = fetch_counts.lock();
                counts
                    .into_iter()
                    .for_each(|(node_id, count)| *totals.entry(node_id).or_default() += count);
            }
            ToCoordinator::Failed(message) => bail!(message),
            reply @ ToCoordinator::Finished(_) => return Ok(replies.send(Ok(reply)).await?),
            reply => replies.send(Ok(reply)).await?,
        }
    }
}

async fn send_messages(
    mut writer: MessageWriter,
    mut messages: mpsc::Receiver<Bytes>,
) -> Result<()> {
    while let Some(message) = messages.recv().await {
        // A full queue would lose acknowledgements, and the worker would report false violations.
        ensure!(messages.len() < SEND_QUEUE_LENGTH / 2, "it does not read its control connection");
        writer.send_encoded(message).await?;
    }
    Ok(())
}
