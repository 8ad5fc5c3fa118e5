//! Sends the read barriers of one session.
//!
//! A barrier needs the leader's event count, and proof that no later leader had been elected when
//! the barrier began. The client asks the leader for the first and enough other voters for the
//! second at the same time, so a barrier takes one round trip. The leader answers without a proof
//! of its own only if the client holds its current [`ReadQuorum`]. Whenever a voter is late, refuses
//! or cannot be reached, the leader confirms with the voters itself.
//!
//! Barriers have connections of their own, where they wait behind no commit and no feed batch. The
//! session's connection is the fallback, so the loss of the others costs only time.
//!
//! A barrier may overtake a change of subscriptions. That is safe: a session is used only once the
//! leader has renewed the installed tables, and another table is installed only by the feed event
//! that answers its change.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_core::{NodeId, Result};
use pennon_proto::catalog::{BarrierReply, BarrierRequest, ReadQuorum, SessionId, method};
use pennon_transport::{Channel, Connection, PendingReply};
use tokio::time::{Instant, timeout};

use crate::discovery::ChannelFactory;

/// After this long, a barrier is repeated on the session's connection.
const OWN_CONNECTION_TIMEOUT: Duration = Duration::from_millis(300);
/// If a voter has not confirmed one round trip after the leader's reply, within these limits, the
/// leader is asked to confirm.
const MIN_VOTER_TIMEOUT: Duration = Duration::from_millis(2);
const MAX_VOTER_TIMEOUT: Duration = Duration::from_millis(5);
/// A voter that was slower than that second request is not asked for this long, and afterwards only
/// if the others do not suffice.
const LATE_VOTER_DELAY: Duration = Duration::from_millis(100);

/// Each lane has one. Its connections belong to the runtime that first calls it.
pub(crate) struct BarrierSender {
    session_id: SessionId,
    session_connection: Connection,
    leader_channel: Channel,
    channel_factory: ChannelFactory,
    voters: Mutex<Option<Arc<Voters>>>,
}

impl BarrierSender {
    pub fn new(
        session_id: SessionId,
        session_connection: Connection,
        leader_address: &str,
        channel_factory: ChannelFactory,
    ) -> Self {
        Self {
            session_id,
            session_connection,
            leader_channel: channel_factory.create_channel(leader_address),
            channel_factory,
            voters: Mutex::default(),
        }
    }

    /// `round_trip` is the duration of the session's fastest barrier.
    pub async fn send_barrier(
        &self,
        applied_event_count: u64,
        round_trip: Duration,
    ) -> Result<BarrierReply> {
        let voters = self.voters.lock().clone();
        let confirmations = voters.as_deref().and_then(Voters::request_confirmations);
        let request = BarrierRequest {
            session_id: self.session_id,
            quorum_id: voters.as_ref().map(|voters| voters.quorum.id),
            asks_voters: confirmations.is_some(),
            applied_event_count,
        };
        let reply = self.ask_leader(request).await?;
        let Some(mut confirmations) = confirmations.filter(|_| !reply.is_confirmed) else {
            return Ok(reply);
        };
        let voter_timeout = round_trip.clamp(MIN_VOTER_TIMEOUT, MAX_VOTER_TIMEOUT);
        if timeout(voter_timeout, confirmations.wait_for_all()).await == Ok(true) {
            return Ok(reply);
        }
        let result = tokio::select! {
            biased;
            true = confirmations.wait_for_all() => return Ok(reply),
            result = self.ask_leader(BarrierRequest { asks_voters: false, ..request }) => result,
        };
        confirmations.record_late_voter();
        result
    }

    async fn ask_leader(&self, request: BarrierRequest) -> Result<BarrierReply> {
        let mut reply = self.call_leader(request).await?;
        if let Some(quorum) = reply.new_quorum.take() {
            let mut voters = self.voters.lock();
            if voters.as_ref().is_none_or(|voters| voters.quorum.id != quorum.id) {
                *voters = Some(Arc::new(Voters::new(*quorum, &self.channel_factory)));
            }
        }
        Ok(reply)
    }

    async fn call_leader(&self, request: BarrierRequest) -> Result<BarrierReply> {
        if let Some(connection) = self.leader_channel.get_connection_or_start_connecting() {
            let call = connection.call_message(method::READ_BARRIER, &request);
            match timeout(OWN_CONNECTION_TIMEOUT, call).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(_)) => {}
                Err(_) => connection.close(),
            }
        }
        self.session_connection.call_message(method::READ_BARRIER, &request).await
    }
}

struct Voters {
    quorum: ReadQuorum,
    /// One for each of `quorum.followers`.
    links: Vec<VoterLink>,
}

struct VoterLink {
    channel: Channel,
    late_at: Mutex<Option<Instant>>,
}

impl Voters {
    fn new(quorum: ReadQuorum, channel_factory: &ChannelFactory) -> Self {
        let create_link = |address| VoterLink {
            channel: channel_factory.create_channel(address),
            late_at: Mutex::default(),
        };
        let links = quorum.followers.iter().map(|voter| create_link(&voter.address)).collect();
        Self { quorum, links }
    }

    /// Asks the fewest followers that form a quorum with the leader. `None` if too few are usable.
    ///
    /// Overlapping rounds prefer different followers. A later round also releases the callers of an
    /// earlier one, so it hedges against a slow follower with no additional request.
    fn request_confirmations(&self) -> Option<Confirmations<'_>> {
        let mut followers: Vec<_> = (self.quorum.followers.iter().zip(&self.links))
            .map(|(voter, link)| (*link.late_at.lock(), voter, link))
            .filter(|(late_at, ..)| late_at.is_none_or(|at| at.elapsed() >= LATE_VOTER_DELAY))
            .collect();
        followers.sort_by_cached_key(|(late_at, _, link)| {
            let connection = link.channel.get_open_connection();
            (connection.map_or(0, |it| it.count_pending_calls()), *late_at)
        });
        let mut followers = followers.into_iter();
        let mut voter_ids = BTreeSet::<NodeId>::from([self.quorum.leader_id]);
        let mut selected = Vec::new();
        while !self.quorum.is_quorum(&voter_ids) {
            let (_, voter, link) = followers.next()?;
            if let Some(connection) = link.channel.get_connection_or_start_connecting() {
                voter_ids.insert(voter.node_id);
                selected.push((voter, link, connection));
            }
        }
        let mut pending_calls = Vec::new();
        for (voter, link, connection) in selected {
            let reply = connection.send(self.quorum.method, voter.request.clone()).ok()?;
            pending_calls.push((link, reply));
        }
        Some(Confirmations { pending_calls, has_refusal: false })
    }
}

struct Confirmations<'a> {
    pending_calls: Vec<(&'a VoterLink, PendingReply)>,
    has_refusal: bool,
}

impl Confirmations<'_> {
    /// Returns whether every voter has confirmed. It may be cancelled and called again.
    async fn wait_for_all(&mut self) -> bool {
        while !self.has_refusal
            && let Some((_, reply)) = self.pending_calls.last_mut()
        {
            match reply.await {
                Ok(_) => drop(self.pending_calls.pop()),
                Err(_) => self.has_refusal = true,
            }
        }
        !self.has_refusal
    }

    fn record_late_voter(&self) {
        if let Some((link, _)) = self.pending_calls.last() {
            *link.late_at.lock() = Some(Instant::now());
            link.channel.get_open_connection().inspect(Connection::report_timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use bytes::Bytes;
    use futures::{FutureExt, future::BoxFuture};
    use pennon_proto::catalog::QuorumFollower;
    use pennon_transport::{
        Body, BoxStream, Connector, Credential, Handler, RemoteIdentity, ServerOptions,
        serve_connection,
    };

    use super::*;
    use crate::discovery::Discovery;

    /// It answers only the requests of the follower at "fast".
    struct FakeFollowers;

    impl Handler for FakeFollowers {
        type ConnectionState = ();

        async fn authenticate(&self, _: RemoteIdentity) -> Result<()> {
            Ok(())
        }

        async fn handle(&self, (): &(), _: u8, body: Bytes) -> Result<Body> {
            if body == "fast" { Ok(Body::default()) } else { std::future::pending().await }
        }
    }

    impl Connector for FakeFollowers {
        fn connect<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
            let (stream, server_stream) = tokio::io::duplex(1 << 10);
            tokio::spawn(async move {
                let options = ServerOptions::new("secret", None)?;
                serve_connection(server_stream, &FakeFollowers, &options, &Default::default()).await
            });
            async { Ok(Box::new(stream) as BoxStream) }.boxed()
        }
    }

    #[tokio::test]
    async fn rounds_avoid_a_follower_that_has_not_answered_an_earlier_one() {
        let credential = Credential::Node { id: NodeId(9), cluster_secret: "secret".into() };
        let factory = Discovery::new(&[], Arc::new(FakeFollowers), credential).channel_factory;
        let followers = [(2, "stalled"), (3, "fast")].map(|(id, address)| QuorumFollower {
            node_id: NodeId(id),
            address: address.into(),
            request: address.into(),
        });
        let (voter_sets, followers) = (vec![[1, 2, 3].map(NodeId).into()], followers.into());
        let quorum =
            ReadQuorum { id: (1, 1), leader_id: NodeId(1), voter_sets, method: 1, followers };
        let voters = Voters::new(quorum, &factory);
        for link in &voters.links {
            link.channel.get_connection().await.unwrap();
        }
        for expected_address in ["stalled", "fast", "fast"] {
            let mut confirmations = voters.request_confirmations().unwrap();
            let links = confirmations.pending_calls.iter().map(|it| it.0.channel.get_address());
            assert_eq!(Vec::from_iter(links), [expected_address]);
            if expected_address == "fast" {
                assert!(confirmations.wait_for_all().await);
            }
        }
    }
}
