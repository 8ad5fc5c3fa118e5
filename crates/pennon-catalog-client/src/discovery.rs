//! The catalog's addresses, and the search for its leader.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use pennon_core::{Result, error};
use pennon_proto::catalog::{ClusterIdentity, LeaderProbe, LeaderReply, method};
use pennon_transport::{Channel, Connector, Credential};
use tokio::time::{Instant, sleep_until, timeout_at};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long a search ends, so that the next one includes newly learned addresses.
const SEARCH_DURATION: Duration = Duration::from_millis(1500);

pub(crate) struct Leader {
    pub channel: Channel,
    pub term: u64,
    pub cluster: ClusterIdentity,
}

/// Creates channels whose connections no other caller shares.
#[derive(Clone)]
pub(crate) struct ChannelFactory {
    connector: Arc<dyn Connector>,
    credential: Credential,
}

impl ChannelFactory {
    pub fn create_channel(&self, address: &str) -> Channel {
        Channel::new(address, self.connector.clone(), self.credential.clone())
    }
}

pub(crate) struct Discovery {
    /// Set before the first session. The client's versions and table ids mean nothing elsewhere.
    pub cluster_id: OnceLock<u64>,
    pub channel_factory: ChannelFactory,
    /// From this node's last load report.
    pub is_cut_off_from_store: AtomicBool,
    channels: Mutex<BTreeMap<String, Channel>>,
    /// The addresses whose last probe has had no reply.
    silent_addresses: Mutex<BTreeSet<String>>,
}

impl Discovery {
    pub fn new(
        addresses: &[String],
        connector: Arc<dyn Connector>,
        credential: Credential,
    ) -> Self {
        let channel_factory = ChannelFactory { connector, credential };
        let (cluster_id, is_cut_off_from_store, channels, silent_addresses) = Default::default();
        let discovery =
            Self { cluster_id, channel_factory, is_cut_off_from_store, channels, silent_addresses };
        discovery.add_addresses(addresses);
        discovery
    }

    pub fn add_addresses(&self, addresses: &[String]) {
        addresses.iter().for_each(|address| drop(self.get_channel(address)));
    }

    pub fn get_channel(&self, address: &str) -> Channel {
        let create_channel = || self.channel_factory.create_channel(address);
        self.channels.lock().entry(address.to_owned()).or_insert_with(create_channel).clone()
    }

    pub fn list_channels(&self) -> Vec<Channel> {
        self.channels.lock().values().cloned().collect()
    }

    /// Lets the voters at `addresses` count a contact, which makes them eligible to succeed a leader
    /// that is slow or cannot reach the store.
    pub async fn contact_voters(&self, addresses: &[String]) {
        let channels: Vec<_> = addresses.iter().map(|address| self.get_channel(address)).collect();
        join_all(channels.iter().map(|channel| self.send_probe(channel, None))).await;
    }

    async fn send_probe(
        &self,
        channel: &Channel,
        awaited_term: Option<u64>,
    ) -> Result<LeaderReply> {
        let address = channel.get_address();
        let probe = LeaderProbe {
            has_lost_reply: !self.silent_addresses.lock().insert(address.to_owned()),
            is_cut_off_from_store: self.is_cut_off_from_store.load(Ordering::Relaxed),
            awaited_term,
        };
        let reply = channel.call_message(method::FIND_LEADER, &probe, PROBE_TIMEOUT).await?;
        self.silent_addresses.lock().remove(address);
        Ok(reply)
    }

    /// The first node that says it leads in `min_term` or later. Each node is probed
    /// independently, so one that is paused delays nothing. It answers the first probe at once, to name
    /// the other members, and holds each later one until it leads.
    pub async fn find_leader(&self, min_term: u64) -> Result<Leader> {
        let deadline = Instant::now() + SEARCH_DURATION;
        let probe = |channel: Channel, repeat_at: Option<Instant>| async move {
            if let Some(time) = repeat_at.filter(|time| *time > Instant::now()) {
                sleep_until(time).await;
            }
            let next_at =
                Instant::now() + repeat_at.map_or(Duration::ZERO, |_| LeaderProbe::MAX_WAIT);
            let reply = self.send_probe(&channel, repeat_at.map(|_| min_term)).await;
            (channel, reply, next_at)
        };
        let mut probes: FuturesUnordered<_> =
            self.list_channels().into_iter().map(|channel| probe(channel, None)).collect();
        let mut last_error = None;
        let (mut has_reply, mut foreign_address) = (false, None);
        while let Ok(Some((channel, reply, next_at))) = timeout_at(deadline, probes.next()).await {
            match reply {
                Ok(LeaderReply { cluster: Some(cluster), .. })
                    if self.cluster_id.get().is_some_and(|id| *id != cluster.cluster_id) =>
                {
                    foreign_address = Some(channel.get_address().to_owned());
                }
                Ok(LeaderReply { leader_term, cluster, member_addresses }) => {
                    has_reply = true;
                    for address in member_addresses {
                        if !self.channels.lock().contains_key(&address) {
                            probes.push(probe(self.get_channel(&address), None));
                        }
                    }
                    if let Some(term) = leader_term.filter(|term| *term >= min_term)
                        && let Some(cluster) = cluster
                    {
                        return Ok(Leader { channel, term, cluster });
                    }
                }
                Err(error) => last_error = Some(error),
            }
            probes.push(probe(channel, Some(next_at)));
        }
        if let Some(address) = foreign_address.filter(|_| !has_reply) {
            return Err(error!(
                Unavailable,
                "the catalog node at {address} belongs to another cluster than this node has joined; if the cluster was created again, restart this node"
            ));
        }
        Err(match last_error.filter(|_| !has_reply) {
            Some(cause) => error!(Unavailable, "no catalog node is reachable: {cause}"),
            None => error!(
                Unavailable,
                "no reachable catalog node leads a majority and has verified its bucket"
            ),
        })
    }
}
