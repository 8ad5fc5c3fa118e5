//! The gateway's side of a commit lock. It sees the writer's requests, so it ends the commit lock of a writer
//! that has gone quiet.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_core::{NodeId, Result};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::{
    LanceCommitter,
    lock_queue::LockRequest,
    peer::{PeerRequest, send_request},
};

const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// When a writer last used the gateway.
pub(super) struct Activity {
    pub request_count_in_flight: usize,
    pub last_request_at: Instant,
}

impl Default for Activity {
    fn default() -> Self {
        Self { request_count_in_flight: 0, last_request_at: Instant::now() }
    }
}

/// Whose requests keep a commit lock alive.
pub(super) struct Holder {
    pub activity: Arc<Mutex<Activity>>,
    pub idle_timeout: Duration,
}

pub(super) struct CommitLock {
    holder: Mutex<Holder>,
    ended: CancellationToken,
}

impl CommitLock {
    /// Run this in its own task: a cancelled call would leave the commit lock to its time limit.
    pub async fn acquire(
        committer: Arc<LanceCommitter>,
        request: LockRequest,
        holder: Holder,
    ) -> Result<Arc<Self>> {
        let primary = committer.cluster.find_primary(request.table_id);
        let requested_at = Instant::now();
        send_request(
            &committer,
            primary,
            PeerRequest::AcquireLock(request, committer.cluster.info.id),
        )
        .await?;
        metrics::histogram!("pennon_commit_lock_wait_seconds").record(requested_at.elapsed());
        let lock = Arc::new(Self { holder: Mutex::new(holder), ended: CancellationToken::new() });
        tokio::spawn(lock.clone().release_when_done(committer, primary, request));
        Ok(lock)
    }

    pub fn set_holder(&self, holder: Holder) {
        *self.holder.lock() = holder;
    }

    pub fn end(&self) {
        self.ended.cancel();
    }

    pub fn is_active(&self) -> bool {
        !self.ended.is_cancelled()
    }

    pub async fn wait_until_ended(&self) {
        self.ended.cancelled().await;
    }

    async fn release_when_done(
        self: Arc<Self>,
        committer: Arc<LanceCommitter>,
        primary: NodeId,
        request: LockRequest,
    ) {
        let started_at = Instant::now();
        let wait_until_idle = async {
            sleep(IDLE_CHECK_INTERVAL).await;
            while !self.is_idle() {
                sleep(IDLE_CHECK_INTERVAL).await;
            }
        };
        let end_reason = tokio::select! {
            () = self.ended.cancelled() => "commit",
            () = wait_until_idle => "idle",
            () = sleep_until(started_at + request.max_duration) => "time_limit",
        };
        self.end();
        tracing::debug!(table_id = %request.table_id, end_reason, duration = ?started_at.elapsed(), "a commit lock ended");
        metrics::histogram!("pennon_commit_lock_seconds", "end" => end_reason)
            .record(started_at.elapsed());
        // If this fails, the primary ends the commit lock at its time limit.
        let release = PeerRequest::ReleaseLock { lock_id: request.lock_id };
        let _ = send_request(&committer, primary, release).await;
    }

    fn is_idle(&self) -> bool {
        let holder = self.holder.lock();
        let activity = holder.activity.lock();
        activity.request_count_in_flight == 0
            && activity.last_request_at.elapsed() >= holder.idle_timeout
    }
}
