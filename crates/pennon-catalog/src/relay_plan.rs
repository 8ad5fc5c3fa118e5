//! The second step of a [leader transfer](crate::leader_transfer) through a relay.

use std::time::Duration;

use parking_lot::Mutex;
use pennon_core::NodeId;
use tokio::time::Instant;

const RELAY_PLAN_LIFETIME: Duration = Duration::from_secs(5);

/// The voter to which this node passes the role as soon as it leads.
#[derive(Default)]
pub(crate) struct RelayPlan(Mutex<Option<(NodeId, Instant)>>);

impl RelayPlan {
    pub fn set_successor(&self, successor_id: NodeId) {
        *self.0.lock() = Some((successor_id, Instant::now()));
    }

    pub fn take_successor(&self) -> Option<NodeId> {
        let (successor_id, planned_at) = self.0.lock().take()?;
        (planned_at.elapsed() < RELAY_PLAN_LIFETIME).then_some(successor_id)
    }
}
