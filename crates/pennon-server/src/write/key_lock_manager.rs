//! Orders the writes to one table that share a key, oldest first.
//!
//! The catalog alone decides which commit wins, so nothing here is needed for safety. The lock manager
//! lets a loser be rejected before its upload, and lets a writer that retries keep its age, so
//! that newer or faster writers cannot starve it.
//!
//! Each key has its own queue, so a backlog on some keys costs the other writes nothing. A retry
//! that loses again learns of it when it is first in the queue, or else each commit would make the
//! whole queue retry. See journal/write-path.md.

use std::{
    collections::{BTreeSet, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use foldhash::HashMap;
use parking_lot::Mutex;
use pennon_core::{KeyBounds, KeyList, NewFragment, NodeId, RowId, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::{
    sync::{Notify, oneshot},
    time::timeout,
};
use xxhash_rust::xxh3::xxh3_64;

/// How long the keys of a rejected write stay reserved for its writer's retry.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(100);
/// A waiting write checks for a conflict at least this often.
const MAX_REJECTION_DELAY: Duration = Duration::from_secs(1);
/// A larger write does not enter the queues of its keys, and is compared with every other write.
const MAX_QUEUED_HASH_COUNT: usize = 4096;
/// Two lists of hashes are compared by a merge up to this ratio of their sizes, else by searches.
const MAX_MERGED_SIZE_RATIO: usize = 16;
/// The capacity of a map that outlasts a burst.
const IDLE_CAPACITY: usize = 16;

/// With 32 bits, a write of 1,000 keys would collide with most bulk writes, and wait for them.
/// Each further byte lowers the number of keys that fit a node's memory.
pub type KeyHash = [u8; 5];

/// The hashes of a write's keys or row ids. A collision only delays a write.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyHashes(
    /// Distinct, and ascending by [`get_hash_value`].
    Vec<KeyHash>,
    /// Of a bulk write of integer keys alone.
    #[serde(skip)]
    Option<Box<KeyBounds>>,
);

#[inline]
fn get_hash_value(&[first_byte, ref remainder @ ..]: &KeyHash) -> u64 {
    u64::from(u32::from_le_bytes(*remainder)) << 8 | u64::from(first_byte)
}

impl KeyHashes {
    pub fn new(keys: &KeyList, row_ids: &[RowId]) -> Self {
        let row_hashes = row_ids.iter().map(|row_id| xxh3_64(&row_id.0.to_le_bytes()));
        let hashes = keys.iter().map(xxh3_64).chain(row_hashes);
        let mut hashes: Vec<KeyHash> = hashes.map(|it| it.to_le_bytes().as_chunks().0[0]).collect();
        hashes.sort_unstable_by_key(get_hash_value);
        hashes.dedup();
        let has_bounds = hashes.len() > MAX_QUEUED_HASH_COUNT && row_ids.is_empty();
        Self(hashes, has_bounds.then(|| keys.find_bounds()).flatten().map(Box::new))
    }

    fn is_bulk(&self) -> bool {
        self.0.len() > MAX_QUEUED_HASH_COUNT
    }

    /// It runs under the lock manager's lock, for each pair of concurrent bulk writes.
    fn intersects(&self, other: &Self) -> bool {
        if matches!((&self.1, &other.1), (Some(left), Some(right)) if !left.intersects(**right)) {
            return false;
        }
        let [mut smaller, mut larger] = [&self.0[..], &other.0[..]];
        if smaller.len() > larger.len() {
            std::mem::swap(&mut smaller, &mut larger);
        }
        if smaller.len() < larger.len() / MAX_MERGED_SIZE_RATIO {
            let is_shared = |it| larger.binary_search_by_key(&it, get_hash_value).is_ok();
            return smaller.iter().map(get_hash_value).any(is_shared);
        }
        let (mut left_index, mut right_index) = (0, 0);
        while let (Some(left), Some(right)) = (smaller.get(left_index), larger.get(right_index)) {
            let (left, right) = (get_hash_value(left), get_hash_value(right));
            if left == right {
                return true;
            }
            left_index += usize::from(left < right);
            right_index += usize::from(left > right);
        }
        false
    }
}

/// What a write that was rejected before its submission leaves for its retry.
pub struct RejectedRows {
    /// Identifies the input and the schema to which it was converted.
    pub hash: u128,
    /// The uploaded rows, which no request to the catalog has named.
    pub fragment: Option<NewFragment>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyAccess {
    Exclusive,
    /// For the writes that the table's edit queue orders among themselves.
    Shared,
}

/// The position of a write in arrival order. A retry inherits it.
pub type SequenceNumber = u64;

enum Status {
    Waiting {
        is_retry: bool,
        wakeup: Option<Arc<Notify>>,
    },
    Locked,
    /// The write was rejected, and its retry has not arrived.
    Reserved {
        reservation_id: u64,
        /// A retry with an older base version would lose again, and so hold the keys for ever.
        min_base_version: Version,
        rows: Option<Box<RejectedRows>>,
    },
}

struct Claim {
    writer_id: u64,
    key_hashes: KeyHashes,
    access: KeyAccess,
    status: Status,
}

#[derive(Default)]
struct State {
    /// The last sequence number or reservation id.
    last_id: u64,
    claims: HashMap<SequenceNumber, Claim>,
    /// The claims on each key, oldest first. None is empty.
    queues: HashMap<KeyHash, SmallVec<[SequenceNumber; 2]>>,
    bulk_claims: Vec<SequenceNumber>,
    exclusive_count: usize,
    /// The writer id of each reservation.
    reservations: BTreeSet<(u64, SequenceNumber)>,
}

#[derive(Default)]
pub struct KeyLockManager(Mutex<State>);

/// A write's position in the order, and its lock on its keys once it has one.
pub struct KeyClaim {
    lock_manager: Arc<KeyLockManager>,
    /// It is 0 once the claim has become a reservation.
    sequence_number: SequenceNumber,
    /// Left by the attempt that this write retries.
    pub rejected_rows: Option<Box<RejectedRows>>,
    /// The primary that has locked the same keys. Dropping the sender releases them.
    pub remote_guard: Option<(NodeId, oneshot::Sender<()>)>,
}

impl KeyLockManager {
    /// A write that has dropped a claim passes its `previous_number`, and so keeps its age.
    pub fn claim_keys(
        self: &Arc<Self>,
        writer_id: u64,
        base_version: Option<Version>,
        (key_hashes, access): (KeyHashes, KeyAccess),
        previous_number: Option<SequenceNumber>,
    ) -> KeyClaim {
        let mut state = self.0.lock();
        let is_own_reservation = |number: &SequenceNumber| {
            state.reservations.contains(&(writer_id, *number))
                && matches!(state.claims[number].status, Status::Reserved { min_base_version, .. }
                    if base_version.is_none_or(|version| version >= min_base_version))
        };
        // A writer may have several reservations on a key, and then other keys tell them apart.
        let reservation = (state.iter_overlaps(&key_hashes, is_own_reservation))
            .min_by_key(|number| (state.claims[number].key_hashes.0 != key_hashes.0, *number));
        let previous_claim = reservation.map(|number| state.remove_claim(number));
        // The number may be from an earlier lock manager of the table.
        let previous_number = previous_number
            .filter(|number| *number <= state.last_id && !state.claims.contains_key(number));
        let sequence_number = reservation.or(previous_number).unwrap_or_else(|| state.create_id());
        let status = Status::Waiting { is_retry: reservation.is_some(), wakeup: None };
        state.insert_claim(sequence_number, Claim { writer_id, key_hashes, access, status });
        let mut rejected_rows = None;
        if let Some(claim) = previous_claim {
            // The retry may have fewer keys.
            state.wake_waiters(&claim, |_| false);
            if let Status::Reserved { rows, .. } = claim.status {
                rejected_rows = rows;
            }
        }
        KeyClaim { lock_manager: self.clone(), sequence_number, rejected_rows, remote_guard: None }
    }

    pub fn has_reservation(&self, writer_id: u64) -> bool {
        self.0.lock().reservations.range((writer_id, 0)..=(writer_id, u64::MAX)).next().is_some()
    }

    fn expire_reservation(&self, sequence_number: SequenceNumber, expired_id: u64) {
        let mut state = self.0.lock();
        if let Some(Status::Reserved { reservation_id, .. }) =
            state.claims.get(&sequence_number).map(|claim| &claim.status)
            && *reservation_id == expired_id
        {
            // The other losers may not retry either. Their reservations must expire together.
            let claim = state.remove_claim(sequence_number);
            state.wake_waiters(&claim, |_| true);
        }
    }
}

impl State {
    fn create_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// The claims that are `is_selected` and share a key with `hashes`. One may be repeated.
    fn iter_overlaps(
        &self,
        hashes: &KeyHashes,
        is_selected: impl Fn(&SequenceNumber) -> bool + Copy,
    ) -> impl Iterator<Item = SequenceNumber> {
        let numbers = self.iter_queues(hashes).flatten().copied().filter(is_selected);
        numbers.chain(self.iter_bulk_overlaps(hashes, is_selected))
    }

    fn iter_queues(&self, hashes: &KeyHashes) -> impl Iterator<Item = &[SequenceNumber]> {
        let hashes = if self.queues.is_empty() { &[] } else { &hashes.0[..] };
        hashes.iter().filter_map(|hash| Some(&self.queues.get(hash)?[..]))
    }

    fn iter_bulk_overlaps(
        &self,
        hashes: &KeyHashes,
        is_selected: impl Fn(&SequenceNumber) -> bool,
    ) -> impl Iterator<Item = SequenceNumber> {
        let numbers = self.bulk_claims.iter().copied().filter(is_selected);
        numbers.filter(|number| self.claims[number].key_hashes.intersects(hashes))
    }

    /// Whether a claim that excludes this one is older, or has locked one of its keys.
    fn is_blocked(&self, sequence_number: SequenceNumber) -> bool {
        let Claim { key_hashes, access, .. } = &self.claims[&sequence_number];
        // The queues of a hot key are long, and often hold only shared claims.
        if *access == KeyAccess::Shared && self.exclusive_count == 0 {
            return false;
        }
        let is_blocking = |&number: &SequenceNumber| {
            let other = &self.claims[&number];
            let is_locked = matches!(other.status, Status::Locked);
            (number < sequence_number || (number > sequence_number && is_locked))
                && [*access, other.access].contains(&KeyAccess::Exclusive)
        };
        self.iter_overlaps(key_hashes, is_blocking).next().is_some()
    }

    fn insert_claim(&mut self, sequence_number: SequenceNumber, claim: Claim) {
        if claim.key_hashes.is_bulk() {
            self.bulk_claims.push(sequence_number);
        } else {
            for &hash in &claim.key_hashes.0 {
                let queue = self.queues.entry(hash).or_default();
                queue.insert(queue.partition_point(|&it| it < sequence_number), sequence_number);
            }
        }
        self.exclusive_count += usize::from(claim.access == KeyAccess::Exclusive);
        self.claims.insert(sequence_number, claim);
    }

    fn remove_claim(&mut self, sequence_number: SequenceNumber) -> Claim {
        let claim = self.claims.remove(&sequence_number).expect("the claim exists");
        self.reservations.remove(&(claim.writer_id, sequence_number));
        self.exclusive_count -= usize::from(claim.access == KeyAccess::Exclusive);
        if claim.key_hashes.is_bulk() {
            self.bulk_claims.retain(|&other| other != sequence_number);
        } else {
            for &hash in &claim.key_hashes.0 {
                if let Entry::Occupied(mut queue) = self.queues.entry(hash) {
                    queue.get_mut().retain(|other| *other != sequence_number);
                    if queue.get().is_empty() {
                        queue.remove();
                    }
                }
            }
        }
        if self.claims.is_empty() {
            self.claims.shrink_to(IDLE_CAPACITY);
            self.queues.shrink_to(IDLE_CAPACITY);
        }
        claim
    }

    /// Call it once `released` no longer holds its keys. For each key, it wakes the waiters that are
    /// now first, and each other for whose `is_retry` the result of `is_woken` is true.
    fn wake_waiters(&self, released: &Claim, is_woken: impl Fn(bool) -> bool) {
        let is_release_shared = released.access == KeyAccess::Shared;
        if is_release_shared && self.exclusive_count == 0 {
            return;
        }
        let wake_waiter = |claim: &Claim, is_first: bool| {
            if let Status::Waiting { is_retry, wakeup: Some(wakeup) } = &claim.status
                && (is_first || is_woken(*is_retry))
                && !(is_release_shared && claim.access == KeyAccess::Shared)
            {
                wakeup.notify_one();
            }
        };
        for queue in self.iter_queues(&released.key_hashes) {
            let mut is_shared_so_far = true;
            for (index, claim) in queue.iter().map(|number| &self.claims[number]).enumerate() {
                is_shared_so_far &= claim.access == KeyAccess::Shared;
                wake_waiter(claim, index == 0 || is_shared_so_far);
            }
        }
        let is_waiting = |number: &_| matches!(self.claims[number].status, Status::Waiting { .. });
        let bulk_numbers = self.iter_bulk_overlaps(&released.key_hashes, is_waiting);
        bulk_numbers.for_each(|number| wake_waiter(&self.claims[&number], true));
    }
}

impl KeyClaim {
    pub fn get_sequence_number(&self) -> SequenceNumber {
        self.sequence_number
    }

    pub fn clone_key_hashes(&self) -> KeyHashes {
        self.lock_manager.0.lock().claims[&self.sequence_number].key_hashes.clone()
    }

    /// Waits until no other write holds one of the keys and no older one waits for them. An error
    /// of `check_conflicts` ends the wait. It runs once the keys are locked, and at times before.
    pub async fn lock_keys<E>(
        &mut self,
        mut check_conflicts: impl FnMut() -> Result<(), E>,
    ) -> Result<(), E> {
        let mut is_first_try = true;
        while let Some((wakeup, is_retry)) = self.try_lock() {
            if !(std::mem::take(&mut is_first_try) && is_retry) {
                check_conflicts()?;
            }
            let _ = timeout(MAX_REJECTION_DELAY, wakeup.notified()).await;
        }
        check_conflicts()
    }

    /// Keeps the write's position, and `rows`, for its writer's next write to one of the keys.
    pub fn reserve_for_retry(mut self, min_base_version: Version, rows: Option<RejectedRows>) {
        let (lock_manager, sequence_number) =
            (self.lock_manager.clone(), std::mem::take(&mut self.sequence_number));
        let mut state = lock_manager.0.lock();
        let (reservation_id, mut claim) = (state.create_id(), state.remove_claim(sequence_number));
        state.reservations.insert((claim.writer_id, sequence_number));
        claim.status =
            Status::Reserved { reservation_id, min_base_version, rows: rows.map(Box::new) };
        state.insert_claim(sequence_number, claim);
        // An older write may have been waiting for the lock.
        state.wake_waiters(&state.claims[&sequence_number], |_| false);
        drop(state);
        tokio::spawn(async move {
            tokio::time::sleep(RESERVATION_TIMEOUT).await;
            lock_manager.expire_reservation(sequence_number, reservation_id);
        });
    }

    /// If the keys cannot be locked, returns what to wait for, and whether the write is a retry.
    pub fn try_lock(&mut self) -> Option<(Arc<Notify>, bool)> {
        let (mut state, number) = (self.lock_manager.0.lock(), self.sequence_number);
        let is_blocked =
            !matches!(state.claims[&number].status, Status::Locked) && state.is_blocked(number);
        match &mut state.claims.get_mut(&number).expect("the claim exists").status {
            Status::Waiting { is_retry, wakeup } if is_blocked => {
                Some((wakeup.get_or_insert_default().clone(), *is_retry))
            }
            status => {
                *status = Status::Locked;
                None
            }
        }
    }
}

impl Drop for KeyClaim {
    fn drop(&mut self) {
        if self.sequence_number != 0 {
            let mut state = self.lock_manager.0.lock();
            let claim = state.remove_claim(self.sequence_number);
            // A first attempt learns of a conflict at once, since its writer may not want to retry.
            state.wake_waiters(&claim, |is_retry| {
                !is_retry && matches!(claim.status, Status::Locked)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const BASE_VERSION: Version = Version(5);
    const COMMIT_DURATION: Duration = Duration::from_millis(10);

    fn claim_keys(lock_manager: &Arc<KeyLockManager>, writer_id: u64, hashes: &[u64]) -> KeyClaim {
        claim_with_access(lock_manager, writer_id, hashes, KeyAccess::Exclusive)
    }

    fn claim_with_access(
        lock_manager: &Arc<KeyLockManager>,
        writer_id: u64,
        hashes: &[u64],
        access: KeyAccess,
    ) -> KeyClaim {
        let row_ids: Vec<_> = hashes.iter().copied().map(RowId).collect();
        lock_manager.claim_keys(
            writer_id,
            Some(BASE_VERSION),
            (KeyHashes::new(&KeyList::default(), &row_ids), access),
            None,
        )
    }

    fn try_lock(claim: &mut KeyClaim) -> bool {
        claim.try_lock().is_none()
    }

    #[test]
    fn bulk_writes_intersect_exactly_if_they_share_a_key() {
        let hash_keys = |first: i64, step: i64, count: i64| {
            let mut keys = KeyList::default();
            (0..count).for_each(|index| keys.push_integer(first + step * index));
            KeyHashes::new(&keys, &[])
        };
        let even_keys = hash_keys(0, 2, 5000);
        for (first, step, count, expected) in [
            (1, 2, 5000, false),
            (9998, 1, 5000, true),
            (9999, 1, 5000, false),
            (-4999, 1, 5000, true),
            (77, 1, 1, false),
            (77, 1, 2, true),
        ] {
            let keys = hash_keys(first, step, count);
            assert_eq!([keys.intersects(&even_keys), even_keys.intersects(&keys)], [expected; 2]);
        }
    }

    #[test]
    fn restarted_write_precedes_newer_waiters() {
        let lock_manager = Arc::<KeyLockManager>::default();
        let [first, mut second, mut third] =
            [1, 2, 3].map(|id| claim_keys(&lock_manager, id, &[1]));
        let (key_hashes, number) = (first.clone_key_hashes(), first.get_sequence_number());
        drop(first);
        assert!(try_lock(&mut second));
        let mut restarted = lock_manager.claim_keys(
            1,
            None,
            (key_hashes.clone(), KeyAccess::Exclusive),
            Some(number),
        );
        assert!(!try_lock(&mut restarted));
        drop(second);
        assert!(!try_lock(&mut third) && try_lock(&mut restarted));
        for (previous_number, expected_number) in [(number, 4), (100, 5)] {
            let claim = lock_manager.claim_keys(
                4,
                None,
                (key_hashes.clone(), KeyAccess::Exclusive),
                Some(previous_number),
            );
            assert_eq!(claim.get_sequence_number(), expected_number);
        }
    }

    /// Each of `writer_count` writers makes up to `max_attempt_count` attempts to write one key.
    /// Returns the number of conflicts, and the winners in their order.
    async fn run_writers(writer_count: u64, max_attempt_count: usize) -> (u64, Vec<u64>) {
        let (lock_manager, winners) = (Arc::<KeyLockManager>::default(), Mutex::new(Vec::new()));
        let conflict_count = AtomicU64::new(0);
        let run_writer = async |writer_id| {
            for _ in 0..max_attempt_count {
                let base_version = winners.lock().len();
                let mut claim = claim_keys(&lock_manager, writer_id, &[1]);
                let check = || (winners.lock().len() == base_version).then_some(()).ok_or(());
                if claim.lock_keys(check).await.is_ok() {
                    sleep(COMMIT_DURATION).await;
                    return winners.lock().push(writer_id);
                }
                conflict_count.fetch_add(1, Relaxed);
                claim.reserve_for_retry(BASE_VERSION, None);
                sleep(COMMIT_DURATION).await;
            }
        };
        join_all((0..writer_count).map(run_writer)).await;
        sleep(RESERVATION_TIMEOUT).await;
        let state = lock_manager.0.lock();
        assert!(state.claims.is_empty() && state.queues.is_empty());
        (conflict_count.into_inner(), winners.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn writers_of_one_key_land_in_order_with_two_conflicts_each() {
        let (conflict_count, winners) = run_writers(40, usize::MAX).await;
        assert_eq!(winners, Vec::from_iter(0..40));
        assert_eq!(conflict_count, 39 + 38);
    }

    #[tokio::test(start_paused = true)]
    async fn losers_that_stop_retrying_do_not_each_delay_the_others() {
        for max_attempt_count in [1, 2] {
            let started_at = Instant::now();
            assert_eq!(run_writers(40, max_attempt_count).await.1.len(), max_attempt_count);
            assert!(started_at.elapsed() < 3 * RESERVATION_TIMEOUT);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn shared_claims_overlap_and_do_not_pass_an_exclusive_one() {
        let (lock_manager, started_at) = (Arc::default(), Instant::now());
        let share_key =
            |writer_id| claim_with_access(&lock_manager, writer_id, &[1], KeyAccess::Shared);
        let hold_key = async |mut claim: KeyClaim| {
            claim.lock_keys(|| Ok::<_, ()>(())).await.unwrap();
            sleep(COMMIT_DURATION).await;
            started_at.elapsed().as_millis() / COMMIT_DURATION.as_millis()
        };
        let claims = [
            share_key(1),
            share_key(2),
            claim_keys(&lock_manager, 3, &[1]),
            share_key(4),
            share_key(5),
        ];
        assert_eq!(join_all(claims.map(hold_key)).await, [1, 1, 2, 3, 3]);
    }

    #[test]
    fn waiter_precedes_newer_writes_to_any_of_its_keys() {
        let lock_manager = Arc::default();
        let mut holder = claim_keys(&lock_manager, 1, &[1]);
        let mut waiter = claim_keys(&lock_manager, 2, &[1, 2]);
        assert!(try_lock(&mut holder));
        assert!(!try_lock(&mut waiter));
        assert!(!try_lock(&mut claim_keys(&lock_manager, 3, &[2])));
        assert!(try_lock(&mut claim_keys(&lock_manager, 3, &[3])));
        drop(holder);
        assert!(try_lock(&mut waiter));
    }

    #[test]
    fn bulk_write_excludes_only_the_writes_that_share_a_key() {
        let (lock_manager, bulk_keys) = (Arc::default(), Vec::from_iter(0..10_000));
        let mut holder = claim_keys(&lock_manager, 1, &[9_999]);
        let mut bulk_write = claim_keys(&lock_manager, 2, &bulk_keys);
        assert!(try_lock(&mut holder) && !try_lock(&mut bulk_write));
        drop(holder);
        assert!(try_lock(&mut bulk_write));
        assert!(!try_lock(&mut claim_keys(&lock_manager, 3, &[5])));
        assert!(!try_lock(&mut claim_keys(&lock_manager, 3, &bulk_keys)));
        assert!(try_lock(&mut claim_keys(&lock_manager, 3, &[10_000])));
        drop(bulk_write);
        assert!(try_lock(&mut claim_keys(&lock_manager, 3, &[5])));
    }

    #[test]
    fn disjoint_write_does_not_wait_for_a_million_keys() {
        let lock_manager = Arc::default();
        let mut bulk_write = claim_keys(&lock_manager, 1, &Vec::from_iter(0..1_000_000));
        assert!(try_lock(&mut bulk_write));
        assert!(try_lock(&mut claim_keys(&lock_manager, 2, &Vec::from_iter(1_000_000..1_050_000))));
    }

    #[tokio::test(start_paused = true)]
    async fn retry_of_a_loser_precedes_the_next_write_of_the_winner() {
        let lock_manager = Arc::default();
        claim_keys(&lock_manager, 2, &[1]).reserve_for_retry(BASE_VERSION, None);
        let mut next_write = claim_keys(&lock_manager, 1, &[1]);
        assert!(!try_lock(&mut next_write));
        assert_eq!([1, 2].map(|writer_id| lock_manager.has_reservation(writer_id)), [false, true]);
        assert!(try_lock(&mut claim_keys(&lock_manager, 2, &[1])));
        assert!(!lock_manager.has_reservation(2));
        assert!(try_lock(&mut next_write));
    }

    #[tokio::test(start_paused = true)]
    async fn retry_with_another_key_waits_for_a_newer_write_that_has_locked_it() {
        let lock_manager = Arc::default();
        claim_keys(&lock_manager, 2, &[1]).reserve_for_retry(BASE_VERSION, None);
        let mut holder = claim_keys(&lock_manager, 1, &[2]);
        assert!(try_lock(&mut holder));
        let mut retry = claim_keys(&lock_manager, 2, &[1, 2]);
        assert!(!try_lock(&mut retry));
        drop(holder);
        assert!(try_lock(&mut retry));
    }

    #[tokio::test(start_paused = true)]
    async fn retry_that_has_not_seen_the_winner_inherits_no_position() {
        let lock_manager = Arc::default();
        claim_keys(&lock_manager, 2, &[1]).reserve_for_retry(BASE_VERSION.get_next(), None);
        let mut next_write = claim_keys(&lock_manager, 1, &[1]);
        for _ in 0..3 {
            sleep(RESERVATION_TIMEOUT / 2).await;
            claim_keys(&lock_manager, 2, &[1]).reserve_for_retry(BASE_VERSION.get_next(), None);
        }
        assert!(try_lock(&mut next_write));
    }

    #[tokio::test(start_paused = true)]
    async fn reservation_without_a_retry_expires() {
        let (lock_manager, started_at) = (Arc::default(), Instant::now());
        claim_keys(&lock_manager, 2, &[1]).reserve_for_retry(BASE_VERSION, None);
        let mut next_write = claim_keys(&lock_manager, 1, &[1]);
        assert_eq!(next_write.lock_keys(|| Ok::<_, ()>(())).await, Ok(()));
        assert_eq!(started_at.elapsed(), RESERVATION_TIMEOUT);
    }
}
