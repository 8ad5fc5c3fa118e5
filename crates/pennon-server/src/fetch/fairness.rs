//! Shares a thread between tenants by the bytes of their replies: deficit round robin.
//!
//! A round lasts from one poll of the thread's sockets to the next, and each tenant may start
//! [`QUANTUM_BYTES`] of fetches in it. A tenant within that never waits. A thread with nothing else
//! to do runs its rounds back to back, so no capacity is lost. A thread with one tenant runs none.

use std::{
    cell::RefCell,
    collections::VecDeque,
    sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use pennon_core::{Result, ensure, error};
use tokio::sync::oneshot;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const QUANTUM_BYTES: usize = 512 << 10;
/// The work for a request, beside that for its rows.
const REQUEST_BYTES: usize = 16 << 10;
const INITIAL_ROW_BYTES: usize = 4 << 10;
/// A thread schedules its fetches for this long after it has seen two tenants.
const SHARING_DURATION: Duration = Duration::from_secs(600);
/// A tenant whose oldest fetch has waited this long has its new ones refused.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(250);
/// A larger fetch would delay the other connections of its thread for more than two rounds.
const MAX_SMALL_FETCH_BYTES: usize = 2 * QUANTUM_BYTES;
/// A connection is no longer bulk after this many small fetches in a row.
const SMALL_FETCH_COUNT_AFTER_BULK: u8 = 8;

/// One connection of a tenant, which is the namespace of an API key.
pub struct Tenant {
    id: u64,
    /// In the connection's last reply.
    row_bytes: AtomicUsize,
    /// The small fetches until the connection is no longer bulk.
    bulk_countdown: AtomicU8,
}

#[derive(Default)]
struct Scheduler {
    last_tenant_id: Option<u64>,
    /// The last change of `last_tenant_id`, within [`SHARING_DURATION`].
    shared_at: Option<Instant>,
    /// [`run_rounds`] is running unless this is empty.
    accounts: HashMap<u64, Account>,
}

#[derive(Default)]
struct Account {
    /// Each round pays off one quantum.
    debt_bytes: usize,
    waiters: VecDeque<Waiter>,
}

struct Waiter {
    size_bytes: usize,
    queued_at: Instant,
    sender: oneshot::Sender<()>,
}

thread_local! {
    static SCHEDULER: RefCell<Scheduler> = RefCell::default();
}

impl Tenant {
    pub fn new(namespace: &[String]) -> Self {
        let id = namespace.iter().fold(0, |hash, name| xxh3_64_with_seed(name.as_bytes(), hash));
        Self { id, row_bytes: INITIAL_ROW_BYTES.into(), bulk_countdown: 0.into() }
    }

    /// Call it on a thread with its own event loop, just before the work for `row_count` rows.
    #[inline]
    pub(super) async fn wait_for_turn(&self, row_count: usize) -> Result<()> {
        let size_bytes = self.estimate_bytes(row_count);
        match SCHEDULER.with_borrow_mut(|scheduler| scheduler.admit_fetch(self.id, size_bytes))? {
            None => Ok(()),
            Some(turn) => turn.await.map_err(|_| error!(Unavailable, "the thread has stopped")),
        }
    }

    /// Whether a fetch would delay the calling thread's other tenants for more than two rounds.
    #[inline]
    pub(super) fn is_too_large_for_thread(&self, row_count: usize) -> bool {
        self.estimate_bytes(row_count) > MAX_SMALL_FETCH_BYTES
            && SCHEDULER.with_borrow(|scheduler| scheduler.shared_at.is_some())
    }

    #[inline]
    fn estimate_bytes(&self, row_count: usize) -> usize {
        REQUEST_BYTES + row_count * self.row_bytes.load(Relaxed)
    }

    #[inline]
    pub fn record_reply(&self, row_count: usize, size_bytes: usize) {
        self.row_bytes.store(size_bytes / row_count.max(1), Relaxed);
        if size_bytes > MAX_SMALL_FETCH_BYTES {
            self.bulk_countdown.store(SMALL_FETCH_COUNT_AFTER_BULK, Relaxed);
        } else if let countdown @ 1.. = self.bulk_countdown.load(Relaxed) {
            self.bulk_countdown.store(countdown - 1, Relaxed);
        }
    }

    /// Whether the connection has recently had a large reply.
    #[inline]
    pub fn is_bulk(&self) -> bool {
        self.bulk_countdown.load(Relaxed) > 0
    }
}

impl Scheduler {
    /// Returns what the fetch must wait for, if anything.
    #[inline]
    fn admit_fetch(
        &mut self,
        tenant_id: u64,
        size_bytes: usize,
    ) -> Result<Option<oneshot::Receiver<()>>> {
        if self.last_tenant_id.replace(tenant_id).is_some_and(|last_id| last_id != tenant_id) {
            self.shared_at = Some(Instant::now());
        }
        if self.shared_at.is_none() {
            return Ok(None);
        }
        if self.accounts.is_empty() {
            tokio::spawn(run_rounds());
        }
        let account = self.accounts.entry(tenant_id).or_default();
        if account.waiters.is_empty() && account.debt_bytes < QUANTUM_BYTES {
            account.debt_bytes += size_bytes;
            return Ok(None);
        }
        let (queued_at, (sender, receiver)) = (Instant::now(), oneshot::channel());
        ensure!(
            account
                .waiters
                .front()
                .is_none_or(|first| queued_at - first.queued_at < MAX_QUEUEING_DELAY),
            Overloaded,
            "the API key's namespace has more fetches than its share of the node can answer"
        );
        account.waiters.push_back(Waiter { size_bytes, queued_at, sender });
        Ok(Some(receiver))
    }

    /// Returns whether another round is needed.
    fn start_round(&mut self) -> bool {
        self.shared_at.take_if(|shared_at| shared_at.elapsed() > SHARING_DURATION);
        self.accounts.retain(|_, account| {
            account.debt_bytes = account.debt_bytes.saturating_sub(QUANTUM_BYTES);
            while account.debt_bytes < QUANTUM_BYTES
                && let Some(waiter) = account.waiters.pop_front()
            {
                if waiter.sender.send(()).is_ok() {
                    account.debt_bytes += waiter.size_bytes;
                }
            }
            account.debt_bytes > 0
        });
        !self.accounts.is_empty()
    }
}

async fn run_rounds() {
    loop {
        // Tokio resumes the task after it has polled the sockets.
        tokio::task::yield_now().await;
        if !SCHEDULER.with_borrow_mut(Scheduler::start_round) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future::join_all};

    use super::*;

    #[test]
    fn connection_is_bulk_from_a_large_reply_until_several_small_ones() {
        let tenant = Tenant::new(&[]);
        let record_reply = |size_bytes| {
            tenant.record_reply(10, size_bytes);
            tenant.is_bulk()
        };
        assert!(!record_reply(MAX_SMALL_FETCH_BYTES) && record_reply(MAX_SMALL_FETCH_BYTES + 1));
        assert!((1..SMALL_FETCH_COUNT_AFTER_BULK).all(|_| record_reply(100)));
        assert!(!record_reply(100));
    }

    #[tokio::test]
    async fn only_tenant_never_waits() {
        let tenant = Tenant::new(&[]);
        assert!((0..100).all(|_| tenant.wait_for_turn(65_536).now_or_never().is_some()));
    }

    #[tokio::test]
    async fn busy_tenants_get_equal_bytes_and_a_quiet_one_does_not_wait() {
        let [quiet, small, large] =
            ["quiet", "small", "large"].map(|name| Tenant::new(&[name.into()]));
        quiet.wait_for_turn(10).await.unwrap();
        let started_row_counts = RefCell::new(Vec::new());
        let fetch = async |tenant: &Tenant, row_count| {
            tenant.wait_for_turn(row_count).await.unwrap();
            started_row_counts.borrow_mut().push(row_count);
        };
        // With `REQUEST_BYTES`, they cost half of a quantum and two quanta.
        let mut fetches = Box::pin(join_all((0..24).map(|index| match index {
            0..4 => fetch(&large, 252),
            _ => fetch(&small, 60),
        })));
        assert!(futures::poll!(&mut fetches).is_pending());
        assert!(quiet.wait_for_turn(10).now_or_never().is_some());
        fetches.await;
        let row_counts = started_row_counts.into_inner();
        let last_large_index = row_counts.iter().rposition(|row_count| *row_count == 252).unwrap();
        assert!((3 + 12..=3 + 14).contains(&last_large_index), "{row_counts:?}");
    }
}
