//! The change feed: one queue of events for each cache node. A commit costs one lookup and one
//! push for each subscriber of its table.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use pennon_core::{
    ClusterMetadata, HistoryPart, MAX_HISTORY_PART_BYTES, NodeId, Result, TableId, TransactionId,
    Version, ensure, error,
};
use pennon_proto::catalog::{
    ChangeSubscriptions, FeedBatch, FeedEvent, MetadataChange, SessionId, SessionPosition,
};
use smallvec::SmallVec;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{event_tables::EventTables, state::CatalogState};

/// A session that is not polled for this long is closed, which bounds its queue.
const SESSION_TIMEOUT: Duration = Duration::from_secs(10);
/// A node holds deltas until it has indexed them. It gets at most this size of the large deltas that
/// it has missed, over all tables, and in place of the others the state that they led to.
const MAX_MISSED_BYTES: usize = 32 << 20;
const MIN_LARGE_DELTA_BYTES: usize = 16 << 10;
/// How long an acknowledgement waits for the subscribers of its table.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(10);
const MAX_SESSION_COUNT: usize = 10_000;
const MAX_BATCH_EVENT_COUNT: usize = 4096;
/// A batch takes no further event beyond this size.
const TARGET_BATCH_BYTES: usize = 16 << 20;
/// All nodes that return from an outage together get what they have missed at this rate, in batches
/// of this size, so that it delays no other node's feed or barrier. Both count decoded bytes.
const CATCH_UP_BYTES_PER_S: f64 = 64e6;
const CATCH_UP_BATCH_BYTES: usize = 256 << 10;
/// A node with fewer undelivered events is current.
const MAX_CURRENT_EVENT_COUNT: usize = 256;
/// A session that starts at most this many changes behind gets them, and not the whole metadata.
const MAX_RECENT_CHANGE_COUNT: usize = 1 << 16;

struct Session {
    node_id: Option<NodeId>,
    events: VecDeque<FeedEvent>,
    delivered_count: u64,
    /// The events that the node has applied. `None` from a timeout of that wait until its next poll.
    applied_count: watch::Sender<Option<u64>>,
    change_count: u64,
    /// The events up to this count are those that the node missed while it was unreachable.
    catch_up_count: u64,
    polled_at: Instant,
    has_events: Arc<Notify>,
    event_tables: Arc<Mutex<EventTables>>,
}

impl Session {
    fn push_event(&mut self, event: FeedEvent) {
        self.event_tables.lock().record_event(&event);
        self.events.push_back(event);
        if self.events.len() == 1 {
            self.has_events.notify_one();
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.has_events.notify_one();
    }
}

/// The tables of a renewal whose head may be another version than the node's.
pub(crate) type OutdatedIds = Mutex<HashSet<TableId>>;

#[derive(Default)]
struct Sessions {
    sessions: BTreeMap<SessionId, Session>,
    subscribers: HashMap<TableId, SmallVec<[SessionId; 2]>>,
    /// Those of the renewals that are being compared with the state.
    outdated_id_sets: Vec<Weak<OutdatedIds>>,
    /// It may name sessions that have ended.
    node_sessions: HashMap<NodeId, SmallVec<[SessionId; 1]>>,
    /// Followers keep them too, for when they lead.
    recent_changes: RecentChanges,
    /// When the next batch of missed events may be sent.
    next_catch_up_at: Option<Instant>,
}

/// The last metadata changes. Each advances the metadata version by one.
#[derive(Default)]
struct RecentChanges {
    changes: VecDeque<MetadataChange>,
    last_version: u64,
}

impl RecentChanges {
    fn record_changes(&mut self, changes: &[MetadataChange], last_version: u64) {
        // A recovery skips versions.
        if self.last_version + changes.len() as u64 != last_version {
            self.changes.clear();
        } else {
            self.changes.extend(changes.iter().cloned());
            self.changes.drain(..self.changes.len().saturating_sub(MAX_RECENT_CHANGE_COUNT));
        }
        self.last_version = last_version;
    }

    /// The changes from `known_version` to `version`, if all are held.
    fn list_changes(&self, known_version: u64, version: u64) -> Option<Arc<[MetadataChange]>> {
        let change_count = version.checked_sub(known_version)? as usize;
        let start = self.changes.len().checked_sub(change_count)?;
        (version == self.last_version).then(|| self.changes.range(start..).cloned().collect())
    }
}

impl Sessions {
    fn get_session(&mut self, id: SessionId) -> Result<&mut Session> {
        self.sessions.get_mut(&id).ok_or_else(build_ended_session_error)
    }

    fn add_subscriber(&mut self, table_id: TableId, id: SessionId) {
        let subscribers = self.subscribers.entry(table_id).or_default();
        if !subscribers.contains(&id) {
            subscribers.push(id);
        }
    }

    /// Ends the session unless it has had `change_count` subscription changes. After a lost one,
    /// barriers would pass while the subscriber gets no deltas of a table that it holds.
    fn check_change_count(&mut self, id: SessionId, change_count: u64) -> Result<&mut Session> {
        if self.get_session(id)?.change_count < change_count {
            self.sessions.remove(&id);
            self.subscribers.values_mut().for_each(|ids| ids.retain(|other| *other != id));
        }
        self.get_session(id)
    }
}

#[derive(Default)]
pub(crate) struct Feed {
    sessions: Mutex<Sessions>,
    /// For read barriers, which do not wait for the lock of `sessions`. An event that a barrier misses
    /// because it is being published has reached nobody: its delivery needs that lock.
    event_tables: RwLock<HashMap<SessionId, Weak<Mutex<EventTables>>>>,
}

impl Feed {
    /// The caller holds the lock of `state`.
    pub fn open_session(
        &self,
        state: &CatalogState,
        known_metadata_version: Option<u64>,
        node_id: Option<NodeId>,
    ) -> Result<SessionId> {
        let Sessions { sessions, node_sessions, recent_changes, .. } = &mut *self.sessions.lock();
        ensure!(
            sessions.len() < MAX_SESSION_COUNT,
            Overloaded,
            "the leader has {MAX_SESSION_COUNT} feed sessions"
        );
        let (events, has_events) = Default::default();
        let mut session = Session {
            node_id,
            events,
            delivered_count: 0,
            applied_count: watch::Sender::new(None),
            change_count: 0,
            catch_up_count: 0,
            polled_at: Instant::now(),
            has_events,
            event_tables: Arc::default(),
        };
        let version = state.metadata_version;
        if known_metadata_version != Some(version) {
            let changes =
                known_metadata_version.and_then(|it| recent_changes.list_changes(it, version));
            session.push_event(match changes {
                Some(changes) => FeedEvent::MetadataChanges { version, changes },
                None => FeedEvent::Metadata { version, metadata: Box::new(state.metadata.clone()) },
            });
        }
        let id = SessionId(rand::random());
        let mut event_tables = self.event_tables.write();
        event_tables.retain(|_, tables| tables.strong_count() > 0);
        event_tables.insert(id, Arc::downgrade(&session.event_tables));
        sessions.insert(id, session);
        node_sessions.retain(|_, ids| {
            ids.retain(|id| sessions.contains_key(id));
            !ids.is_empty()
        });
        if let Some(node_id) = node_id {
            node_sessions.entry(node_id).or_default().push(id);
        }
        Ok(id)
    }

    /// Compares `tables` with a copy of `state`, and adds each table that has an event after that copy
    /// until the result is dropped. After an election all nodes renew at once, and every read barrier
    /// would wait for all these comparisons if they held a lock.
    pub fn track_outdated_tables(
        &self,
        state: &Mutex<CatalogState>,
        tables: &[(TableId, Version)],
    ) -> Arc<OutdatedIds> {
        let outdated_ids = Arc::<OutdatedIds>::default();
        if !tables.is_empty() {
            let records = {
                let state = state.lock();
                self.sessions.lock().outdated_id_sets.push(Arc::downgrade(&outdated_ids));
                state.tables.clone()
            };
            let outdated_tables = tables.iter().filter(|(table_id, version)| {
                records.get(table_id).is_none_or(|table| table.get_version() != *version)
            });
            let table_ids = Vec::from_iter(outdated_tables.map(|(table_id, _)| *table_id));
            outdated_ids.lock().extend(table_ids);
        }
        outdated_ids
    }

    /// The caller holds the lock of `state`. `outdated_ids` tracks the request's `renewed_tables`.
    pub fn change_subscriptions(
        &self,
        state: &CatalogState,
        request: ChangeSubscriptions,
        outdated_ids: &OutdatedIds,
    ) -> Result<()> {
        let id = request.session_id;
        if let Some((table_id, version, transaction_id)) = request.last_commit {
            check_seen_commit(state, table_id, version, transaction_id)?;
        }
        let feed = &mut *self.sessions.lock();
        feed.check_change_count(id, request.change_count)?.change_count += 1;
        for table_id in request.removed_tables {
            if let Some(subscribers) = feed.subscribers.get_mut(&table_id) {
                subscribers.retain(|subscriber| *subscriber != id);
            }
        }
        let mut remaining_bytes = MAX_MISSED_BYTES;
        for (table_id, known_version) in request.added_tables {
            let session = feed.get_session(id)?;
            if queue_missed_versions(session, state, table_id, known_version, &mut remaining_bytes)
            {
                let change_count = request.change_count;
                session.push_event(FeedEvent::CaughtUp { table_id, change_count });
                feed.add_subscriber(table_id, id);
            }
        }
        let outdated_ids = outdated_ids.lock();
        feed.subscribers.reserve(request.renewed_tables.len());
        for (table_id, version) in request.renewed_tables {
            if !outdated_ids.contains(&table_id)
                || queue_missed_versions(
                    feed.get_session(id)?,
                    state,
                    table_id,
                    version,
                    &mut remaining_bytes,
                )
            {
                feed.add_subscriber(table_id, id);
            }
        }
        let (session, unreachable_ids) = (feed.get_session(id)?, &state.metadata.unreachable_nodes);
        if request.change_count == 0
            && session.node_id.is_some_and(|it| unreachable_ids.contains(&it))
        {
            session.catch_up_count = session.delivered_count + session.events.len() as u64;
        }
        Ok(())
    }

    /// The caller holds the lock of the state.
    pub fn publish_events(&self, events: Vec<FeedEvent>, metadata: &ClusterMetadata) {
        let Sessions {
            sessions, subscribers, outdated_id_sets, node_sessions, recent_changes, ..
        } = &mut *self.sessions.lock();
        outdated_id_sets.retain(|ids| ids.strong_count() > 0);
        for event in events {
            if let FeedEvent::MetadataChanges { version, changes } = &event {
                recent_changes.record_changes(changes, *version);
            }
            let table_id = match &event {
                FeedEvent::Delta(delta) => delta.table_id,
                FeedEvent::DropTable(table_id) => *table_id,
                _ => {
                    sessions.values_mut().for_each(|session| session.push_event(event.clone()));
                    continue;
                }
            };
            for outdated_ids in outdated_id_sets.iter().filter_map(Weak::upgrade) {
                outdated_ids.lock().insert(table_id);
            }
            let mut subscriber_ids = SmallVec::<[_; 4]>::new();
            for id in subscribers.get(&table_id).into_iter().flatten() {
                if let Some(session) = sessions.get_mut(id) {
                    session.push_event(event.clone());
                    subscriber_ids.extend(session.node_id);
                }
            }
            let FeedEvent::Delta(delta) = event else {
                subscribers.remove(&table_id);
                continue;
            };
            if !sessions.is_empty()
                && let Some(placement) = metadata.placements.get(&table_id)
            {
                for node_id in placement.iter_holders(0).filter(|id| !subscriber_ids.contains(id)) {
                    let is_small = delta.get_size_bytes() < MIN_LARGE_DELTA_BYTES;
                    let event = FeedEvent::TableChanged(table_id, is_small.then(|| delta.clone()));
                    for id in node_sessions.get(&node_id).into_iter().flatten() {
                        if let Some(session) = sessions.get_mut(id) {
                            session.push_event(event.clone());
                        }
                    }
                }
            }
        }
    }

    /// The number of events that the session has been given, delivered or not, and the tables of
    /// those after `applied_count`.
    ///
    /// A barrier waits for all of them. Raft's read index is not a sufficient bound: it advances
    /// after a batch of entries, and another session may already have served their events.
    pub fn count_events(
        &self,
        id: SessionId,
        applied_count: u64,
    ) -> Result<(u64, Option<Vec<TableId>>)> {
        let tables = self.event_tables.read().get(&id).and_then(Weak::upgrade);
        let tables = tables.ok_or_else(build_ended_session_error)?;
        let tables = tables.lock();
        let pending_count = tables.get_event_count().checked_sub(applied_count);
        Ok((tables.get_event_count(), pending_count.and_then(|count| tables.list_tables(count))))
    }

    /// The events that each node has not applied, in its newest session.
    pub fn list_lags(&self) -> BTreeMap<NodeId, u64> {
        let feed = self.sessions.lock();
        let mut sessions = Vec::from_iter(feed.sessions.values());
        sessions.sort_by_key(|session| session.polled_at);
        BTreeMap::from_iter(sessions.into_iter().filter_map(|session| {
            let applied_count = session.applied_count.borrow().unwrap_or(session.delivered_count);
            let event_count = session.delivered_count + session.events.len() as u64;
            Some((session.node_id?, event_count.saturating_sub(applied_count)))
        }))
    }

    /// A reply is lost only with its connection, which ends the session, so events are sent once.
    pub async fn poll_events(&self, position: SessionPosition) -> Result<FeedBatch> {
        let has_events = self.sessions.lock().get_session(position.session_id)?.has_events.clone();
        loop {
            let batch = self.take_batch(position)?;
            if let Some(send_at) = self.schedule_catch_up(position, &batch) {
                sleep_until(send_at).await;
            }
            let max_wait = Duration::from_millis(FeedBatch::MAX_WAIT_MS);
            if !batch.events.is_empty() || timeout(max_wait, has_events.notified()).await.is_err() {
                return Ok(batch);
            }
        }
    }

    /// Returns once each subscriber of the tables, and each of `holder_ids`, has applied their published
    /// deltas or is late. A version that is acknowledged afterwards can be pinned on each, even if this
    /// leader then fails.
    pub async fn wait_for_delivery(&self, table_ids: &[TableId], holder_ids: &BTreeSet<NodeId>) {
        let mut targets = BTreeMap::new();
        {
            let Sessions { sessions, subscribers, node_sessions, .. } = &*self.sessions.lock();
            let subscriber_ids = table_ids.iter().filter_map(|id| subscribers.get(id)).flatten();
            let holder_session_ids = holder_ids.iter().filter_map(|id| node_sessions.get(id));
            for id in subscriber_ids.chain(holder_session_ids.flatten()) {
                let Some(session) = sessions.get(id) else { continue };
                let event_count = session.delivered_count + session.events.len() as u64;
                targets
                    .entry(*id)
                    .or_insert_with(|| (session.applied_count.subscribe(), event_count));
            }
        }
        let deadline = Instant::now() + DELIVERY_TIMEOUT;
        for (id, (mut applied_count, event_count)) in targets {
            let delivery = applied_count.wait_for(|count| count.is_none_or(|it| it >= event_count));
            if timeout_at(deadline, delivery).await.is_err()
                && let Ok(session) = self.sessions.lock().get_session(id)
            {
                session.applied_count.send_replace(None);
            }
        }
    }

    /// Whether the node has renewed its subscriptions, and has been sent nearly all of its events.
    pub fn is_node_current(&self, node_id: NodeId) -> bool {
        let Sessions { sessions, node_sessions, .. } = &*self.sessions.lock();
        let ids = node_sessions.get(&node_id).into_iter().flatten();
        let session = ids.filter_map(|id| sessions.get(id)).max_by_key(|it| it.polled_at);
        session.is_some_and(|it| {
            it.change_count > 0
                && it.applied_count.borrow().unwrap_or(it.delivered_count) >= it.catch_up_count
                && it.events.len() < MAX_CURRENT_EVENT_COUNT
        })
    }

    /// When to send `batch`, if it has events that the node missed.
    fn schedule_catch_up(&self, position: SessionPosition, batch: &FeedBatch) -> Option<Instant> {
        let Sessions { sessions, next_catch_up_at, .. } = &mut *self.sessions.lock();
        (position.event_count < sessions.get(&position.session_id)?.catch_up_count).then(|| {
            let send_at = next_catch_up_at.map_or(Instant::now(), |it| it.max(Instant::now()));
            let size_bytes: usize = batch.events.iter().map(measure_event).sum();
            let duration = Duration::from_secs_f64(size_bytes as f64 / CATCH_UP_BYTES_PER_S);
            *next_catch_up_at = Some(send_at + duration);
            send_at
        })
    }

    pub fn count_sessions(&self) -> usize {
        self.event_tables.read().values().filter(|tables| tables.strong_count() > 0).count()
    }

    pub fn close_sessions(&self) {
        let Sessions { sessions, subscribers, .. } = &mut *self.sessions.lock();
        (*sessions, *subscribers) = Default::default();
    }

    pub fn close_idle_sessions(&self) {
        let Sessions { sessions, subscribers, .. } = &mut *self.sessions.lock();
        let session_count = sessions.len();
        sessions.retain(|_, session| session.polled_at.elapsed() < SESSION_TIMEOUT);
        if sessions.len() < session_count {
            subscribers.values_mut().for_each(|ids| ids.retain(|id| sessions.contains_key(id)));
        }
    }

    fn take_batch(&self, position: SessionPosition) -> Result<FeedBatch> {
        let mut feed = self.sessions.lock();
        let session = feed.get_session(position.session_id)?;
        ensure!(
            position.event_count == session.delivered_count,
            Unavailable,
            "the poll starts after event {}, but {} were sent",
            position.event_count,
            session.delivered_count
        );
        let is_catching_up = session.delivered_count < session.catch_up_count;
        let target_bytes = if is_catching_up { CATCH_UP_BATCH_BYTES } else { TARGET_BATCH_BYTES };
        let event_count = count_batch_events(&session.events, target_bytes);
        session.polled_at = Instant::now();
        session.applied_count.send_replace(Some(position.event_count));
        session.delivered_count += event_count as u64;
        Ok(FeedBatch { events: session.events.drain(..event_count).collect() })
    }
}

/// Fails if the log lacks a commit that a node has seen, as after a rollback of most voters' disks.
/// A commit that is no longer in memory, or whose table was removed, passes.
fn check_seen_commit(
    state: &CatalogState,
    table_id: TableId,
    version: Version,
    transaction_id: TransactionId,
) -> Result<()> {
    let is_lost =
        state.get_table(table_id).map_or(table_id >= state.get_next_table_id(), |table| {
            let (history, head) = (&table.history, table.history.get_head());
            match version.cmp(&head.version) {
                Ordering::Greater => true,
                Ordering::Equal => head.transaction_id != transaction_id,
                Ordering::Less => {
                    history.get_delta(version).is_some_and(|it| it.transaction_id != transaction_id)
                }
            }
        });
    if is_lost {
        tracing::error!(%table_id, %version, "a cache node has seen a commit that the log lacks");
    }
    ensure!(
        !is_lost,
        Conflict,
        "this node has seen version {version} of table {table_id}, which the catalog has lost: its disks were rolled back, or have lost synced data. Start this node again"
    );
    Ok(())
}

fn build_ended_session_error() -> pennon_core::Error {
    error!(Unavailable, "the feed session has ended")
}

fn measure_event(event: &FeedEvent) -> usize {
    match event {
        FeedEvent::Delta(delta) | FeedEvent::TableChanged(_, Some(delta)) => delta.get_size_bytes(),
        FeedEvent::InstallTable(_, part) => part.get_size_bytes(),
        _ => 0,
    }
}

fn count_batch_events(events: &VecDeque<FeedEvent>, target_bytes: usize) -> usize {
    let mut size_bytes = 0;
    let add_event = |event: &&FeedEvent| {
        let has_room = size_bytes < target_bytes;
        size_bytes += measure_event(event);
        has_room
    };
    events.iter().take(MAX_BATCH_EVENT_COUNT).take_while(add_event).count()
}

/// Removes the large deltas from the histories of `batch`. It is too slow for the state's lock.
pub(crate) fn truncate_sent_histories(mut batch: FeedBatch) -> FeedBatch {
    for event in &mut batch.events {
        if let FeedEvent::InstallTable(_, HistoryPart::Last(history)) = event {
            history.truncate_before(history.find_size_limit_version(0));
        }
    }
    batch
}

/// Subtracts the queued large deltas from `remaining_bytes`. Returns whether the table exists.
fn queue_missed_versions(
    session: &mut Session,
    state: &CatalogState,
    table_id: TableId,
    known_version: Version,
    remaining_bytes: &mut usize,
) -> bool {
    let Ok(table) = state.get_table(table_id) else {
        session.push_event(FeedEvent::DropTable(table_id));
        return false;
    };
    if known_version >= table.history.get_oldest_version() {
        let deltas: Vec<_> = table.history.iter_deltas_after(known_version).collect();
        let sizes = deltas.iter().map(|delta| delta.get_size_bytes());
        let large_delta_bytes: usize = sizes.filter(|size| *size >= MIN_LARGE_DELTA_BYTES).sum();
        if large_delta_bytes <= *remaining_bytes {
            *remaining_bytes -= large_delta_bytes;
            deltas.into_iter().for_each(|delta| session.push_event(FeedEvent::Delta(delta)));
            return true;
        }
    }
    // Splitting the deltas would take too long for the state's lock.
    let is_small = table.history.measure_message_bytes() <= MAX_HISTORY_PART_BYTES;
    let history = if is_small { table.history.clone() } else { table.history.extract_head() };
    for part in history.split_into_parts() {
        session.push_event(FeedEvent::InstallTable(table_id, part));
    }
    true
}

#[cfg(test)]
mod tests {
    use pennon_core::{Change, DeletedRow, Delta, Operation, RowId, TableState};

    use super::*;
    use crate::state::{Retention, TableRecord};

    #[tokio::test(start_paused = true)]
    async fn acknowledgement_waits_for_a_subscriber_until_it_is_late() {
        let (feed, table_ids, holder_ids) = (Feed::default(), [TableId(1)], BTreeSet::new());
        let session_id = feed.open_session(&CatalogState::default(), None, None).unwrap();
        feed.sessions.lock().subscribers.insert(table_ids[0], [session_id][..].into());
        let poll_feed = |event_count| feed.take_batch(SessionPosition { session_id, event_count });
        assert_eq!(poll_feed(0).unwrap().events.len(), 1);
        let mut delivery = Box::pin(feed.wait_for_delivery(&table_ids, &holder_ids));
        assert!(futures::poll!(&mut delivery).is_pending(), "the event is sent but not applied");
        poll_feed(1).unwrap();
        assert!(futures::poll!(delivery).is_ready());

        let events = vec![FeedEvent::MetadataChanges { version: 1, changes: [].into() }];
        feed.publish_events(events, &ClusterMetadata::default());
        let started_at = Instant::now();
        feed.wait_for_delivery(&table_ids, &holder_ids).await;
        feed.wait_for_delivery(&table_ids, &holder_ids).await;
        assert_eq!(started_at.elapsed(), DELIVERY_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn acknowledgement_waits_for_a_holder_without_a_subscription() {
        let (feed, holder_ids) = (Feed::default(), BTreeSet::from([NodeId(4)]));
        let state = CatalogState::default();
        let session_id = feed.open_session(&state, None, Some(NodeId(4))).unwrap();
        let poll_feed = |event_count| feed.take_batch(SessionPosition { session_id, event_count });
        poll_feed(0).unwrap();
        let mut delivery = Box::pin(feed.wait_for_delivery(&[TableId(1)], &holder_ids));
        assert!(futures::poll!(&mut delivery).is_pending());
        poll_feed(1).unwrap();
        assert!(futures::poll!(delivery).is_ready());
    }

    #[tokio::test]
    async fn barrier_counts_events_without_the_lock_until_its_session_ends() {
        let (feed, state) = (Feed::default(), CatalogState::default());
        let session_id = feed.open_session(&state, None, Some(NodeId(4))).unwrap();
        let guard = feed.sessions.lock();
        assert_eq!(feed.count_events(session_id, 0), Ok((1, None)));
        assert_eq!(feed.count_events(session_id, 1), Ok((1, Some(Vec::new()))));
        drop(guard);
        feed.close_sessions();
        assert!(feed.count_events(session_id, 1).is_err());

        let next_id = feed.open_session(&state, None, Some(NodeId(4))).unwrap();
        assert_eq!((feed.count_sessions(), feed.event_tables.read().len()), (1, 1));
        assert_eq!(feed.sessions.lock().node_sessions[&NodeId(4)][..], [next_id]);
    }

    #[test]
    fn recent_changes_are_listed_only_if_none_is_missing() {
        let build_change = |id| MetadataChange::Table(TableId(id), None);
        let mut changes = RecentChanges::default();
        changes.record_changes(&[build_change(10)], 10);
        changes.record_changes(&[build_change(11), build_change(12)], 12);
        assert_eq!(changes.list_changes(11, 12), Some([build_change(12)].into()));
        assert_eq!(changes.list_changes(10, 12).unwrap().len(), 2);
        assert_eq!(
            [(9, 12), (13, 12), (12, 13)].map(|it| changes.list_changes(it.0, it.1)),
            [const { None }; 3]
        );
        changes.record_changes(&[build_change(20)], 20);
        assert_eq!(changes.list_changes(19, 20), None);
    }

    fn build_delta_event(size_bytes: usize) -> FeedEvent {
        let row = DeletedRow { row_id: RowId(0), address: RowId(0).into() };
        let deleted_rows = vec![row; size_bytes / size_of::<DeletedRow>()];
        let (table_id, version, transaction_id, timestamp_ms) = Default::default();
        FeedEvent::Delta(Arc::new(Delta {
            table_id,
            version,
            transaction_id,
            parent_transaction_id: transaction_id,
            timestamp_ms,
            operation: Operation::Delete,
            change: Change { deleted_rows, ..Change::default() },
        }))
    }

    fn build_renewal(
        session_id: SessionId,
        renewed_tables: Vec<(TableId, Version)>,
    ) -> ChangeSubscriptions {
        let (change_count, added_tables, removed_tables) = Default::default();
        ChangeSubscriptions {
            session_id,
            change_count,
            added_tables,
            removed_tables,
            renewed_tables,
            last_commit: None,
        }
    }

    #[test]
    fn renewal_gets_the_changes_from_before_and_during_its_comparison_and_no_other_event() {
        let (feed, state) = (Feed::default(), Mutex::new(CatalogState::default()));
        let set_version = |id, version| {
            let head = TableState {
                version: Version(version),
                ..TableState::new_uncommitted(TableId(id))
            };
            let table = TableRecord::new(head, Retention::new(1, 0), 0);
            state.lock().tables.insert(TableId(id), Arc::new(table));
        };
        [(1, 5), (2, 6), (3, 5)].into_iter().for_each(|(id, version)| set_version(id, version));
        let session_id = feed.open_session(&state.lock(), Some(0), None).unwrap();
        let renewal =
            build_renewal(session_id, (1..=4).map(|id| (TableId(id), Version(5))).collect());

        let outdated_ids = feed.track_outdated_tables(&state, &renewal.renewed_tables);
        state.lock().tables.remove(&TableId(3));
        feed.publish_events(vec![FeedEvent::DropTable(TableId(3))], &ClusterMetadata::default());
        feed.change_subscriptions(&state.lock(), renewal, &outdated_ids).unwrap();
        feed.publish_events(vec![FeedEvent::DropTable(TableId(1))], &ClusterMetadata::default());

        let batch = feed.take_batch(SessionPosition { session_id, event_count: 0 }).unwrap();
        assert!(matches!(
            batch.events[..],
            [
                FeedEvent::InstallTable(TableId(2), _),
                FeedEvent::DropTable(TableId(3)),
                FeedEvent::DropTable(TableId(4)),
                FeedEvent::DropTable(TableId(1)),
            ]
        ));
    }

    #[test]
    fn commit_is_lost_if_the_log_lacks_its_table_or_version_or_has_another_transaction() {
        let (mut state, [id, other_id]) =
            (CatalogState::default(), [1, 2].map(|bits| TransactionId::new(1, bits)));
        let mut head = TableState::new_uncommitted(TableId(1));
        (head.version, head.transaction_id) = (Version(5), id);
        state.tables.insert(TableId(1), Arc::new(TableRecord::new(head, Retention::new(1, 0), 0)));
        let commits = [(1, 5, id), (1, 4, other_id), (1, 5, other_id), (1, 6, id), (2, 1, id)];
        let results = commits.map(|(table_id, version, transaction_id)| {
            check_seen_commit(&state, TableId(table_id), Version(version), transaction_id).is_ok()
        });
        assert_eq!(results, [true, true, false, false, false]);
    }

    #[test]
    fn batch_ends_after_its_target_size() {
        let events = vec![build_delta_event(TARGET_BATCH_BYTES); 3].into();
        assert_eq!(count_batch_events(&events, TARGET_BATCH_BYTES), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_returning_node_is_paced_and_it_is_current_afterwards() {
        let (feed, mut state) = (Feed::default(), CatalogState::default());
        state.metadata.unreachable_nodes.insert(NodeId(4));
        for (node_id, expected_ms) in [(NodeId(4), 400), (NodeId(5), 0)] {
            let session_id = feed.open_session(&state, None, Some(node_id)).unwrap();
            assert!(!feed.is_node_current(node_id), "it has not renewed its subscriptions");
            for event in vec![build_delta_event(CATCH_UP_BATCH_BYTES); 100] {
                feed.sessions.lock().get_session(session_id).unwrap().push_event(event);
            }
            let renewal = build_renewal(session_id, Vec::new());
            feed.change_subscriptions(&state, renewal, &OutdatedIds::default()).unwrap();
            let (started_at, mut position) =
                (Instant::now(), SessionPosition { session_id, event_count: 0 });
            while position.event_count < 101 {
                assert_eq!(feed.is_node_current(node_id), expected_ms == 0);
                position.event_count +=
                    feed.poll_events(position).await.unwrap().events.len() as u64;
            }
            assert_eq!(started_at.elapsed().as_millis() / 100 * 100, expected_ms);
            feed.take_batch(position).unwrap();
            assert!(feed.is_node_current(node_id));
        }
    }
}
