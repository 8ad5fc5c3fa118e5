//! Reads a pinned version from a follower while the leader does not answer.
//!
//! A follower applies only what a leader has committed and published, so it never returns the
//! uncommitted delta of a deposed leader, or a version that `latest` could still miss. It may lag, so
//! its errors mean nothing, and it may return a version that has expired since.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use pennon_core::{TableId, TableState, Version};
use pennon_proto::catalog::{AppliedStateRequest, method};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};

use crate::{CatalogClient, session::SessionManager};

/// The leader is tested with a read barrier once a request has waited this long.
const PROBE_DELAY: Duration = Duration::from_millis(2);
const PROBE_TIMEOUT: Duration = Duration::from_millis(3);
/// A follower learns of commits from the leader's heartbeats, which are this far apart.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A version may have to be read from the archive.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_READ_COUNT: usize = 32;

pub(crate) struct FollowerReader {
    permits: Semaphore,
    /// When the last barrier that did not pass in time was requested.
    failed_probe_at: Mutex<Option<Instant>>,
}

impl FollowerReader {
    pub fn new() -> Self {
        Self {
            permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            failed_probe_at: Mutex::default(),
        }
    }

    pub async fn wait_for_state(
        &self,
        client: &CatalogClient,
        sessions: &SessionManager,
        table_id: TableId,
        version: Version,
    ) -> TableState {
        loop {
            if self.is_leader_late(client).await
                && let Some(state) = self.ask_followers(sessions, table_id, version).await
            {
                return state;
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn is_leader_late(&self, client: &CatalogClient) -> bool {
        let last_barrier_sent_at = client.get_last_barrier_sent_at();
        let failed_probe_at = *self.failed_probe_at.lock();
        if failed_probe_at > last_barrier_sent_at {
            return true;
        }
        sleep(PROBE_DELAY).await;
        let started_at = Instant::now();
        let is_late =
            !matches!(timeout(PROBE_TIMEOUT, client.pass_read_barrier()).await, Ok(Ok(())));
        if is_late {
            *self.failed_probe_at.lock() = Some(started_at);
        }
        is_late
    }

    async fn ask_followers(
        &self,
        sessions: &SessionManager,
        table_id: TableId,
        version: Version,
    ) -> Option<TableState> {
        let _permit = self.permits.acquire().await;
        let cluster_id = *sessions.discovery.cluster_id.get()?;
        let recovery_epoch = sessions.recovery_epoch.load(std::sync::atomic::Ordering::Relaxed);
        let request = &AppliedStateRequest { cluster_id, recovery_epoch, table_id, version };
        let (session, channels) = (sessions.get_session(), sessions.discovery.list_channels());
        let followers = channels.iter().filter(|channel| {
            session.as_ref().is_none_or(|session| session.leader_address != channel.get_address())
        });
        let replies: FuturesUnordered<_> = followers
            .map(|channel| channel.call_message(method::GET_APPLIED_STATE, request, READ_TIMEOUT))
            .collect();
        replies.filter_map(|reply| std::future::ready(reply.ok())).next().await
    }
}
