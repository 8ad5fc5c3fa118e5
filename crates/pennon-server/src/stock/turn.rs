//! The gateway's side of a turn. It sees the writer's requests, so it ends the turn of a writer
//! that has gone quiet.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_core::{NodeId, Result};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::{
    peer::{PeerRequest, send_request},
    turn_queue::TurnRequest,
};
use crate::Node;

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

/// Whose requests keep a turn alive.
pub(super) struct Holder {
    pub activity: Arc<Mutex<Activity>>,
    pub idle_timeout: Duration,
}

pub(super) struct Turn {
    holder: Mutex<Holder>,
    ended: CancellationToken,
}

impl Turn {
    /// Run this in its own task: a cancelled call would leave the turn to its time limit.
    pub async fn acquire(
        node: Arc<Node>,
        request: TurnRequest,
        holder: Holder,
    ) -> Result<Arc<Self>> {
        let primary = node.find_primary(request.table_id);
        let requested_at = Instant::now();
        send_request(&node, primary, PeerRequest::AcquireTurn(request)).await?;
        metrics::histogram!("pennon_stock_turn_wait_seconds").record(requested_at.elapsed());
        let turn = Arc::new(Self { holder: Mutex::new(holder), ended: CancellationToken::new() });
        tokio::spawn(turn.clone().release_when_done(node, primary, request));
        Ok(turn)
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
        node: Arc<Node>,
        primary: NodeId,
        request: TurnRequest,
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
        tracing::debug!(table_id = %request.table_id, end_reason, duration = ?started_at.elapsed(), "a turn ended");
        metrics::histogram!("pennon_stock_turn_seconds", "end" => end_reason)
            .record(started_at.elapsed());
        // If this fails, the primary ends the turn at its time limit.
        let release = PeerRequest::ReleaseTurn { turn_id: request.turn_id };
        let _ = send_request(&node, primary, release).await;
    }

    fn is_idle(&self) -> bool {
        let holder = self.holder.lock();
        let activity = holder.activity.lock();
        activity.request_count_in_flight == 0
            && activity.last_request_at.elapsed() >= holder.idle_timeout
    }
}
