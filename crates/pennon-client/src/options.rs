//! The settings of a client.

use std::{path::PathBuf, time::Duration};

use pennon_transport::{SocketObserver, TlsConfig};

/// A longer timeout, such as `Duration::MAX`, is reduced to this, so that no deadline overflows.
pub(crate) const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 86_400);

/// What a read without a version number sees. Either way, a client never sees an older version of
/// a table than one it has seen or written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Consistency {
    /// Every commit acknowledged, to any client, before the read was sent.
    #[default]
    Linearizable,
    /// May miss other clients' commits of about the last 50 ms. It saves a round trip to the
    /// catalog, so select it where that round trip is long.
    Session,
}

#[derive(Clone)]
pub struct ClientOptions {
    pub api_key: String,
    /// A PEM file with the authorities trusted for `https` URLs. `None` selects the system's.
    pub ca_file: Option<PathBuf>,
    pub consistency: Consistency,
    /// Reads use these in turn. Writes use one more, so that they do not delay reads.
    pub connections_per_node: usize,
    /// If false, a connection carries one read at a time, and a read waits for an idle one. It
    /// costs CPU at both ends: turn it off only to imitate many separate clients.
    pub pipelines_reads: bool,
    /// How long a read is retried.
    pub read_timeout: Duration,
    /// How long a write is retried under its transaction id, from the last progress of its upload.
    /// The catalog keeps an id for 120 s.
    pub write_timeout: Duration,
    /// Whether a slow fetch, or a read on a stalled node, is also sent to another replica. Failover
    /// from a node that is down does not depend on it.
    pub hedges_fetches: bool,
    /// Fetches prefer a replica in this zone.
    pub zone: Option<String>,
    /// For an application whose own event loop runs the client's runtime.
    pub socket_observer: Option<SocketObserver>,
}

impl ClientOptions {
    pub fn new(api_key: impl Into<String>) -> Self {
        Self {
            api_key: api_key.into(),
            ca_file: None,
            consistency: Consistency::default(),
            connections_per_node: 1,
            pipelines_reads: true,
            read_timeout: Duration::from_secs(30),
            write_timeout: Duration::from_secs(60),
            hedges_fetches: true,
            zone: None,
            socket_observer: None,
        }
    }

    pub(crate) fn build_tls_config(&self) -> TlsConfig {
        TlsConfig { ca_file: self.ca_file.clone(), ..TlsConfig::default() }
    }
}
