//! The versioned, authenticated start of a connection.
//!
//! A client sends its API key, and the server accepts or refuses it. A node sends its id and a
//! nonce, the server answers with its own nonce, and each side then proves with a MAC over both
//! that it holds the cluster secret. The secret is never sent, and a proof cannot be replayed.
//!
//! The hello names the newest protocol version of the connecting side, and the welcome the newest
//! that both sides have. Each side refuses a version that is older than its oldest. The messages are
//! postcard and never change, so that any two releases can tell each other that.

use std::{fmt, ops::RangeInclusive};

use pennon_core::{Error, ErrorKind, NodeId, Result, ensure, error};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Handler, Stream};

const MAGIC: [u8; 4] = *b"PNON";
/// The version of every handshake message after the hello, which all releases read.
const BASE_PROTOCOL_VERSION: u16 = 1;
/// The protocol versions of this build, for clients and nodes. A change that [`pennon_core::encoding`]
/// allows needs no new one.
const PROTOCOL_VERSIONS: RangeInclusive<u16> = 11..=11;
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
    /// The handler must check it.
    ApiKey(String),
    /// It has proved that it holds the cluster secret.
    Node(NodeId),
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
    protocol_version: u16,
    /// The server's proof, for a node.
    proof: Option<Proof>,
}

#[derive(Serialize, Deserialize)]
struct Refusal {
    kind: ErrorKind,
    message: String,
    /// Always false. Releases up to 37f4610 read it as an absent conflict.
    has_conflict: bool,
}

type Reply<T> = Result<T, Refusal>;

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
            write_versioned_message(stream, *PROTOCOL_VERSIONS.end(), &hello).await?;
            None
        }
        Credential::Node { id, cluster_secret } => {
            let nonce = rand::random();
            let hello = Hello::Node { id: *id, nonce };
            write_versioned_message(stream, *PROTOCOL_VERSIONS.end(), &hello).await?;
            let server_nonce = read_reply::<Nonce>(stream).await?;
            let [proof, server_proof] = compute_proofs(cluster_secret, *id, nonce, server_nonce);
            write_message(stream, proof.as_bytes()).await?;
            Some(server_proof)
        }
    };
    let welcome = read_reply::<Welcome>(stream).await?;
    ensure!(
        welcome.proof.map(blake3::Hash::from) == expected_proof,
        Unauthenticated,
        "the server does not hold the same cluster_secret"
    );
    choose_version(PROTOCOL_VERSIONS, welcome.protocol_version, "the server").map(drop)
}

pub(super) async fn perform_server_handshake<H: Handler>(
    stream: &mut impl Stream,
    handler: &H,
    cluster_secrets: &[String],
) -> Result<H::ConnectionState> {
    let authenticate = async {
        let (newest_version, hello) = read_versioned_message(stream).await?;
        let subject = match hello {
            Hello::ApiKey(_) => "the client".into(),
            Hello::Node { id, .. } => format!("node {id}"),
        };
        let protocol_version = choose_version(PROTOCOL_VERSIONS, newest_version, &subject)?;
        let (identity, proof) = identify_remote(stream, hello, cluster_secrets).await?;
        Ok((handler.authenticate(identity).await?, Welcome { protocol_version, proof }))
    };
    match authenticate.await {
        Ok((state, welcome)) => {
            write_message(stream, &Reply::Ok(welcome)).await?;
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
    let refusal = Refusal { kind: error.kind, message: error.message.clone(), has_conflict: false };
    let _ = write_message(stream, &Reply::<()>::Err(refusal)).await;
    error
}

/// The newest of `own_versions` that the remote side, named by `subject`, may have.
fn choose_version(
    own_versions: RangeInclusive<u16>,
    newest_remote_version: u16,
    subject: &str,
) -> Result<u16> {
    let (oldest_version, newest_version) = own_versions.into_inner();
    ensure!(
        newest_remote_version >= oldest_version,
        Unsupported,
        "{subject} has protocol version {newest_remote_version}, and the other side needs at least {oldest_version}; upgrade {subject}"
    );
    Ok(newest_remote_version.min(newest_version))
}

async fn identify_remote(
    stream: &mut impl Stream,
    hello: Hello,
    cluster_secrets: &[String],
) -> Result<(RemoteIdentity, Option<Proof>)> {
    let (id, nonce) = match hello {
        Hello::ApiKey(api_key) => return Ok((RemoteIdentity::ApiKey(api_key), None)),
        Hello::Node { id, nonce } => (id, nonce),
    };
    let server_nonce: Nonce = rand::random();
    write_message(stream, &Reply::Ok(server_nonce)).await?;
    let proof = read_message::<Proof>(stream).await?;
    let mut proofs = cluster_secrets.iter().map(|it| compute_proofs(it, id, nonce, server_nonce));
    // A comparison of `blake3::Hash` takes constant time.
    let Some([_, server_proof]) = proofs.find(|[expected_proof, _]| *expected_proof == proof)
    else {
        return Err(error!(Unauthenticated, "node {id} does not hold the same cluster_secret"));
    };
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
    let size = usize::from(u16::from_le_bytes([prefix[6], prefix[7]]));
    check_message_size(size)?;
    Ok((version, size))
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|cause| error!(InvalidInput, "malformed handshake message: {cause}"))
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

async fn read_reply<T: DeserializeOwned>(stream: &mut impl Stream) -> Result<T> {
    let reply = read_message::<Reply<T>>(stream).await?;
    reply.map_err(|refusal| Error::new(refusal.kind, refusal.message))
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
    let message = postcard::to_stdvec(message).expect("a handshake message can be encoded");
    check_message_size(message.len())?;
    let size = (message.len() as u16).to_le_bytes();
    let bytes = [&MAGIC[..], &version.to_le_bytes(), &size, &message].concat();
    stream.write_all(&bytes).await.map_err(convert_io_error)?;
    stream.flush().await.map_err(convert_io_error)
}

fn convert_io_error(cause: std::io::Error) -> Error {
    error!(Unavailable, "the handshake failed: {cause}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_agree_on_their_newest_common_version_or_name_the_older_side() {
        let negotiate = |client_versions: RangeInclusive<u16>, server_versions| {
            let version = choose_version(server_versions, *client_versions.end(), "the client")?;
            choose_version(client_versions, version, "the server")
        };
        assert_eq!(negotiate(11..=12, 12..=13), Ok(12));
        assert_eq!(negotiate(12..=13, 11..=12), Ok(12));
        assert!(negotiate(11..=11, 12..=13).unwrap_err().message.ends_with("upgrade the client"));
        assert!(negotiate(12..=13, 11..=11).unwrap_err().message.ends_with("upgrade the server"));
    }
}
