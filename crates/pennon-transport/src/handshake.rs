//! The versioned, authenticated start of a connection.
//!
//! A client sends its API key, and the server accepts or refuses it. A node sends its id and a
//! nonce, the server answers with its own nonce, and each side then proves with a MAC over both
//! that it holds the cluster secret. The secret is never sent, and a proof cannot be replayed.

use std::fmt;

use pennon_core::{Error, NodeId, Result, ensure, error};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Handler, Stream, decode_message, encode_message};

const MAGIC: [u8; 4] = *b"PNON";
/// The version of every handshake message after the hello, which all releases read, and of the hello
/// of clients up to release 8f4e5eb.
const BASE_PROTOCOL_VERSION: u16 = 1;
/// The version of a client's hello message. Clients and nodes take theirs from one sequence.
const CLIENT_PROTOCOL_VERSION: u16 = 6;
/// The version of a node's hello message, which stands for all messages between nodes.
const NODE_PROTOCOL_VERSION: u16 = 10;
/// The magic, the protocol version and the size of the message.
const PREFIX_BYTES: usize = 8;
/// Bounds what a remote side can make the server allocate before it is authenticated.
const MAX_HANDSHAKE_MESSAGE_BYTES: usize = 4096;

type Nonce = [u8; 16];
type Proof = [u8; 32];

/// How the connecting side authenticates.
#[derive(Clone)]
pub enum Credential {
    ApiKey(String),
    Node { id: NodeId, cluster_secret: String },
}

/// The connecting side, as the server sees it.
#[derive(Clone, PartialEq, Eq)]
pub enum RemoteIdentity {
    ApiKey(ClientIdentity),
    /// It has proved that it holds the cluster secret.
    Node(NodeId),
}

#[derive(Clone, PartialEq, Eq)]
pub struct ClientIdentity {
    /// The handler must check it.
    pub api_key: String,
    /// Whether the client has protocol version 1.
    pub is_outdated: bool,
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ApiKey(_) => formatter.write_str("ApiKey(..)"),
            Self::Node { id, .. } => write!(formatter, "Node({id})"),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Hello {
    ApiKey(String),
    Node { id: NodeId, nonce: Nonce },
}

#[derive(Serialize, Deserialize)]
struct Welcome {
    /// Unused, but part of the message that every release reads.
    unix_time_ms: u64,
    /// The server's proof, for a node.
    proof: Option<Proof>,
}

/// The id that a node claims in the first bytes of a connection without TLS. It is `None` for an
/// API key, and an error if `bytes` does not hold a whole hello message yet.
pub fn parse_hello_node_id(bytes: &[u8]) -> Result<Option<NodeId>> {
    let incomplete = || error!(InvalidInput, "the hello message is incomplete");
    let (prefix, remainder) = bytes.split_first_chunk().ok_or_else(incomplete)?;
    let message = remainder.get(..parse_prefix(prefix)?.1).ok_or_else(incomplete)?;
    Ok(match decode_message(message)? {
        Hello::ApiKey(_) => None,
        Hello::Node { id, .. } => Some(id),
    })
}

pub(super) async fn perform_client_handshake(
    stream: &mut impl Stream,
    credential: &Credential,
) -> Result<()> {
    let expected_proof = match credential {
        Credential::ApiKey(api_key) => {
            let hello = Hello::ApiKey(api_key.clone());
            write_versioned_message(stream, CLIENT_PROTOCOL_VERSION, &hello).await?;
            None
        }
        Credential::Node { id, cluster_secret } => {
            let nonce = rand::random();
            let hello = Hello::Node { id: *id, nonce };
            write_versioned_message(stream, NODE_PROTOCOL_VERSION, &hello).await?;
            let server_nonce = read_message::<Result<Nonce>>(stream).await??;
            let [proof, server_proof] = compute_proofs(cluster_secret, *id, nonce, server_nonce);
            write_message(stream, proof.as_bytes()).await?;
            Some(server_proof)
        }
    };
    let welcome = read_message::<Result<Welcome>>(stream).await??;
    ensure!(
        welcome.proof.map(blake3::Hash::from) == expected_proof,
        Unauthenticated,
        "the server does not hold the same cluster_secret"
    );
    Ok(())
}

pub(super) async fn perform_server_handshake<H: Handler>(
    stream: &mut impl Stream,
    handler: &H,
    cluster_secret: &str,
) -> Result<H::ConnectionState> {
    let authenticate = async {
        let (identity, proof) = identify_remote(stream, cluster_secret).await?;
        Ok((handler.authenticate(identity).await?, proof))
    };
    match authenticate.await {
        Ok((state, proof)) => {
            let welcome = Welcome { unix_time_ms: crate::read_unix_time_ms(), proof };
            write_message(stream, &Ok::<_, Error>(welcome)).await?;
            Ok(state)
        }
        Err(error) => Err(send_refusal(stream, error).await),
    }
}

/// Reads the hello message and answers it with `error`, which it returns.
pub(super) async fn refuse_handshake(stream: &mut impl Stream, error: Error) -> Error {
    // Closing a socket with unread bytes would reset it before the remote side reads the refusal.
    let error = read_message::<Hello>(stream).await.err().unwrap_or(error);
    send_refusal(stream, error).await
}

async fn send_refusal(stream: &mut impl Stream, error: Error) -> Error {
    // The refusal is the cause to report, whether or not the remote side receives it.
    let _ = write_message(stream, &Err::<(), _>(&error)).await;
    error
}

async fn identify_remote(
    stream: &mut impl Stream,
    cluster_secret: &str,
) -> Result<(RemoteIdentity, Option<Proof>)> {
    let (version, hello) = read_versioned_message(stream).await?;
    let (id, nonce) = match hello {
        Hello::ApiKey(api_key) => {
            let is_outdated = version == BASE_PROTOCOL_VERSION;
            let identity = ClientIdentity { api_key, is_outdated };
            return Ok((RemoteIdentity::ApiKey(identity), None));
        }
        Hello::Node { id, nonce } => (id, nonce),
    };
    ensure!(
        version == NODE_PROTOCOL_VERSION,
        Unsupported,
        "node {id} uses transport version {version}, and this node version {NODE_PROTOCOL_VERSION}; run the same release on all nodes"
    );
    let server_nonce: Nonce = rand::random();
    write_message(stream, &Ok::<_, Error>(server_nonce)).await?;
    let [expected_proof, server_proof] = compute_proofs(cluster_secret, id, nonce, server_nonce);
    // A comparison of `blake3::Hash` takes constant time.
    let is_valid = expected_proof == read_message::<Proof>(stream).await?;
    ensure!(is_valid, Unauthenticated, "node {id} does not hold the same cluster_secret");
    Ok((RemoteIdentity::Node(id), Some(server_proof.into())))
}

/// The proofs of the connecting node and of the server.
fn compute_proofs(
    secret: &str,
    id: NodeId,
    nonce: Nonce,
    server_nonce: Nonce,
) -> [blake3::Hash; 2] {
    let key = blake3::derive_key("pennon transport node authentication 1", secret.as_bytes());
    [0u8, 1].map(|side| {
        blake3::keyed_hash(
            &key,
            &[&[side][..], &id.0.to_le_bytes(), &nonce, &server_nonce].concat(),
        )
    })
}

/// Returns the version and the size of the message that follows.
fn parse_prefix(prefix: &[u8; PREFIX_BYTES]) -> Result<(u16, usize)> {
    ensure!(
        prefix.starts_with(&MAGIC),
        Unsupported,
        "the remote side does not use the Pennon transport; check the address, and that both sides use TLS or neither"
    );
    let version = u16::from_le_bytes([prefix[4], prefix[5]]);
    ensure!(
        (BASE_PROTOCOL_VERSION..=CLIENT_PROTOCOL_VERSION.max(NODE_PROTOCOL_VERSION))
            .contains(&version),
        Unsupported,
        "transport version {version} is unknown; this build supports versions {BASE_PROTOCOL_VERSION} to {CLIENT_PROTOCOL_VERSION} for clients and {NODE_PROTOCOL_VERSION} for nodes"
    );
    let size = usize::from(u16::from_le_bytes([prefix[6], prefix[7]]));
    check_message_size(size)?;
    Ok((version, size))
}

fn check_message_size(size: usize) -> Result<()> {
    ensure!(
        size <= MAX_HANDSHAKE_MESSAGE_BYTES,
        LimitExceeded,
        "a handshake message of {size} bytes exceeds the limit of {MAX_HANDSHAKE_MESSAGE_BYTES}"
    );
    Ok(())
}

async fn read_message<T: DeserializeOwned>(stream: &mut impl Stream) -> Result<T> {
    Ok(read_versioned_message(stream).await?.1)
}

async fn read_versioned_message<T: DeserializeOwned>(stream: &mut impl Stream) -> Result<(u16, T)> {
    let mut prefix = [0; PREFIX_BYTES];
    stream.read_exact(&mut prefix).await.map_err(convert_io_error)?;
    let (version, size) = parse_prefix(&prefix)?;
    let mut message = vec![0; size];
    stream.read_exact(&mut message).await.map_err(convert_io_error)?;
    Ok((version, decode_message(&message)?))
}

async fn write_message(stream: &mut impl Stream, message: &impl Serialize) -> Result<()> {
    write_versioned_message(stream, BASE_PROTOCOL_VERSION, message).await
}

async fn write_versioned_message(
    stream: &mut impl Stream,
    version: u16,
    message: &impl Serialize,
) -> Result<()> {
    let message = encode_message(message)?.into_bytes();
    check_message_size(message.len())?;
    let size = (message.len() as u16).to_le_bytes();
    let bytes = [&MAGIC[..], &version.to_le_bytes(), &size, &message].concat();
    stream.write_all(&bytes).await.map_err(convert_io_error)?;
    stream.flush().await.map_err(convert_io_error)
}

fn convert_io_error(cause: std::io::Error) -> Error {
    error!(Unavailable, "the handshake failed: {cause}")
}
