//! Raft nodes on loopback sockets and temporary directories, which replicate a list of commands.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{NodeId, Result};
use pennon_raft::{
    Admission, ChannelNetwork, DiskFileSystem, RaftConfig, RaftNode, SnapshotWriter, StateMachine,
    Term,
};
use pennon_transport::{
    Body, Credential, Handler, RemoteIdentity, ServerOptions, TcpConnector, serve,
};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};

const SECRET: &str = "test secret";

#[derive(Clone, Default)]
pub struct CommandList(pub Arc<Mutex<Vec<Bytes>>>);

impl StateMachine for CommandList {
    type Output = usize;

    fn apply(&mut self, _: u64, command: Bytes) -> usize {
        assert_ne!(command, "panic");
        let mut commands = self.0.lock();
        commands.push(command);
        commands.len() - 1
    }

    fn publish(&mut self, _: u64) {}

    fn capture_snapshot(&self) -> SnapshotWriter {
        let commands = self.0.lock().clone();
        Box::new(move |writer| writer.write_all(&postcard::to_stdvec(&commands).unwrap()))
    }

    fn restore(&mut self, reader: &mut dyn Read) -> io::Result<()> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes)?;
        *self.0.lock() = postcard::from_bytes(&bytes).unwrap();
        Ok(())
    }
}

pub struct Node {
    pub raft: Arc<RaftNode<CommandList>>,
    pub commands: CommandList,
    _server: DropGuard,
}

struct RaftHandler(Arc<RaftNode<CommandList>>);

impl Handler for RaftHandler {
    type ConnectionState = ();

    async fn authenticate(&self, _: RemoteIdentity) -> Result<()> {
        Ok(())
    }

    async fn handle(&self, _: &(), method: u8, body: Bytes) -> Result<Body> {
        self.0.handle_request(method, body).await.map(Body::from)
    }
}

pub async fn wait_until<T>(mut get_value: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(value) = get_value().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect("the condition holds in time")
}

pub struct Cluster {
    pub directory: TempDir,
    pub nodes: BTreeMap<u64, Node>,
    /// The sockets stay bound across restarts, so that no other test takes their ports.
    listeners: BTreeMap<u64, std::net::TcpListener>,
    voter_count: u64,
    pub command_count: usize,
}

impl Cluster {
    pub async fn create(voter_count: u64) -> Self {
        let bind = |node_id| (node_id, std::net::TcpListener::bind("127.0.0.1:0").unwrap());
        let mut cluster = Self {
            directory: TempDir::new().unwrap(),
            nodes: BTreeMap::new(),
            listeners: (1..=voter_count + 1).map(bind).collect(),
            voter_count,
            command_count: 0,
        };
        for node_id in 1..=voter_count {
            cluster.start_node(node_id, true).await;
        }
        cluster
    }

    pub fn get_address(&self, node_id: u64) -> String {
        self.listeners[&node_id].local_addr().unwrap().to_string()
    }

    pub async fn start_node(&mut self, node_id: u64, create_cluster: bool) {
        self.start_node_on_host(node_id, node_id, create_cluster).await;
    }

    /// Runs node `node_id` on the listener and the directory of node `host_id`.
    pub async fn start_node_on_host(&mut self, node_id: u64, host_id: u64, create_cluster: bool) {
        let node_ids = (1..=self.voter_count).chain([node_id]);
        let peers = node_ids.map(|id| (NodeId(id), self.get_address(id))).collect();
        let config = RaftConfig {
            create_cluster,
            snapshot_interval_bytes: 10_000,
            snapshot_chunk_bytes: 1_000,
            segment_bytes: 5_000,
            retained_log_bytes: 1_000,
            ..RaftConfig::new(NodeId(node_id), peers)
        };
        // The tasks of a stopped node release its directory asynchronously.
        let path = self.directory.path().join(host_id.to_string());
        let file_system = Arc::new(wait_until(async || DiskFileSystem::open(&path).ok()).await);
        let credential = Credential::Node { id: NodeId(node_id), cluster_secret: SECRET.into() };
        let network = Arc::new(ChannelNetwork::new(Arc::new(TcpConnector::default()), credential));
        let commands = CommandList::default();
        let raft = RaftNode::start(
            config,
            commands.clone(),
            tokio::runtime::Handle::current(),
            file_system,
            network,
        )
        .await
        .unwrap();

        let listener = self.listeners[&host_id].try_clone().unwrap();
        listener.set_nonblocking(true).unwrap();
        let listener = TcpListener::from_std(listener).unwrap();
        let (handler, shutdown) = (Arc::new(RaftHandler(raft.clone())), CancellationToken::new());
        let options = ServerOptions::new(SECRET, None).unwrap();
        tokio::spawn(serve(listener, handler, options, shutdown.clone()));
        self.nodes.insert(host_id, Node { raft, commands, _server: shutdown.drop_guard() });
    }

    pub async fn wait_for_reason(&self, node_id: u64, expected_reason: &str) {
        wait_until(async || {
            let mut members = self.nodes[&node_id].raft.get_status().await.members.into_iter();
            match members.find(|member| member.node_id.0 == node_id)?.admission? {
                Admission::Waiting(reason) => reason.contains(expected_reason).then_some(()),
                Admission::Admitted => panic!("node {node_id} is admitted"),
            }
        })
        .await;
    }

    pub fn rename_directory(&self, old_name: &str, new_name: &str) {
        let path = self.directory.path();
        std::fs::rename(path.join(old_name), path.join(new_name)).unwrap();
    }

    pub async fn stop_node(&mut self, node_id: u64) {
        self.nodes.remove(&node_id).unwrap().raft.shutdown().await;
    }

    pub async fn wait_for_leader(&self) -> (u64, Term) {
        let get_term = |node: &Node| node.raft.watch_leadership().borrow().ready_term;
        wait_until(async || self.nodes.iter().find_map(|(&id, node)| Some((id, get_term(node)?))))
            .await
    }

    pub async fn wait_for_admission(&self) {
        wait_until(async || self.nodes.values().all(|it| it.raft.is_admitted()).then_some(()))
            .await;
    }

    /// Commits `count` more numbered commands, pipelined, and resumes after a change of leader.
    pub async fn commit_commands(&mut self, count: usize) {
        self.command_count += count;
        wait_until(async || {
            let (leader_id, term) = self.wait_for_leader().await;
            let leader = &self.nodes[&leader_id];
            let numbers = leader.commands.0.lock().len()..self.command_count;
            let proposals = numbers.clone().map(|it| leader.raft.propose(term, format_command(it)));
            let positions = futures::future::try_join_all(proposals).await.ok()?;
            assert!(positions.into_iter().eq(numbers));
            Some(())
        })
        .await;
    }

    /// Waits until every running node has applied exactly the committed commands.
    pub async fn check_commands(&self) {
        let index = wait_until(async || {
            self.nodes[&self.wait_for_leader().await.0].raft.read_index().await.ok()
        })
        .await;
        let expected: Vec<_> = (0..self.command_count).map(format_command).collect();
        for node in self.nodes.values() {
            node.raft.wait_until_applied(index).await.unwrap();
            assert!(*node.commands.0.lock() == expected);
        }
    }
}

fn format_command(number: usize) -> Bytes {
    format!("command {number}").into()
}
