//! The part of the catalog's state that this node follows: the metadata and its subscribed tables.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use pennon_core::{
    ClusterMetadata, Delta, HistoryAssembler, Result, TableHistory, TableId, TransactionId,
    Version, ensure,
};
use pennon_proto::catalog::{ChangeSubscriptions, FeedEvent, MetadataChange};
use tokio::sync::{oneshot, watch};

use crate::{FeedSink, lost_commits::LastCommit, placement_log::PlacementLog, session::Session};

enum Subscription {
    /// The sink gets the history once the feed has brought it up to the head.
    CatchingUp {
        history: Box<TableHistory>,
        waiters: Vec<oneshot::Sender<()>>,
        /// Identifies the request in the current session. The feed may still hold the `CaughtUp`
        /// of an earlier subscription, after which the leader stopped sending the table's deltas.
        change_count: u64,
    },
    Installed {
        version: Version,
        transaction_id: TransactionId,
    },
}

impl Subscription {
    fn get_version(&self) -> Version {
        self.get_head().0
    }

    fn get_head(&self) -> (Version, TransactionId) {
        match self {
            Self::CatchingUp { history, .. } => {
                (history.get_head().version, history.get_head().transaction_id)
            }
            Self::Installed { version, transaction_id } => (*version, *transaction_id),
        }
    }
}

/// Changes to `tables` are sent to `session` under one lock, so the leader sees them in order.
#[derive(Default)]
struct State {
    tables: BTreeMap<TableId, Subscription>,
    session: Option<Arc<Session>>,
    metadata_version: Option<u64>,
    assembler: HistoryAssembler,
}

pub(crate) struct Replica {
    sink: Arc<dyn FeedSink>,
    state: Mutex<State>,
    pub metadata: ArcSwap<ClusterMetadata>,
    pub metadata_sender: watch::Sender<Arc<ClusterMetadata>>,
    /// It gets each change before `metadata` does.
    pub placement_log: Mutex<PlacementLog>,
    pub last_commit: Mutex<LastCommit>,
}

impl Replica {
    pub fn new(sink: Arc<dyn FeedSink>) -> Self {
        let (state, metadata, metadata_sender, last_commit) = Default::default();
        let placement_log = Mutex::new(PlacementLog::new(u64::MAX));
        Self { sink, state, metadata, metadata_sender, placement_log, last_commit }
    }

    pub fn get_metadata_version(&self) -> Option<u64> {
        self.state.lock().metadata_version
    }

    /// The next session then starts with the whole metadata.
    pub fn forget_metadata_version(&self) {
        self.state.lock().metadata_version = None;
    }

    pub fn is_installed(&self, table_id: TableId) -> bool {
        matches!(self.state.lock().tables.get(&table_id), Some(Subscription::Installed { .. }))
    }

    /// The newest version of each subscribed table, and the transaction that produced it.
    pub fn list_heads(&self) -> Vec<(TableId, (Version, TransactionId))> {
        self.state.lock().tables.iter().map(|(id, table)| (*id, table.get_head())).collect()
    }

    /// Renews every subscription. It must precede the session's first read barrier.
    pub fn attach_session(&self, session: &Arc<Session>) {
        let mut state = self.state.lock();
        let (mut added_tables, mut change_counts) = (Vec::new(), Vec::new());
        let mut renewed_tables = Vec::with_capacity(state.tables.len());
        for (table_id, subscription) in &mut state.tables {
            match subscription {
                Subscription::Installed { version, .. } => {
                    renewed_tables.push((*table_id, *version))
                }
                Subscription::CatchingUp { history, change_count, .. } => {
                    added_tables.push((*table_id, history.get_head().version));
                    change_counts.push(change_count);
                }
            }
        }
        let renewal_count = session.change_subscriptions(ChangeSubscriptions {
            added_tables,
            renewed_tables,
            last_commit: self.last_commit.lock().commit,
            ..session.build_empty_change()
        });
        change_counts.into_iter().for_each(|change_count| *change_count = renewal_count);
        (state.session, state.assembler) = (Some(session.clone()), HistoryAssembler::default());
    }

    /// The receiver fails if the table is dropped or unsubscribed before it is installed, or unless
    /// `is_valid`. No call of [`Self::list_heads`] lies between that test and the subscription.
    pub fn subscribe(
        &self,
        history: Box<TableHistory>,
        is_valid: impl FnOnce() -> bool,
    ) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let (table_id, version) = (history.get_head().table_id, history.get_head().version);
        let State { tables, session, .. } = &mut *self.state.lock();
        if !is_valid() {
            return receiver;
        }
        let subscription = tables.entry(table_id).or_insert_with(|| {
            let change_count = session.as_ref().map_or(0, |session| {
                let added_tables = vec![(table_id, version)];
                session.change_subscriptions(ChangeSubscriptions {
                    added_tables,
                    ..session.build_empty_change()
                })
            });
            Subscription::CatchingUp { history, waiters: Vec::new(), change_count }
        });
        match subscription {
            Subscription::CatchingUp { waiters, .. } => waiters.push(sender),
            Subscription::Installed { .. } => sender.send(()).unwrap_or_default(),
        }
        receiver
    }

    pub fn unsubscribe_if(&self, table_id: TableId, detach_table: impl FnOnce() -> bool) {
        let mut state = self.state.lock();
        if !detach_table() {
            return;
        }
        if let (Some(_), Some(session)) = (state.tables.remove(&table_id), &state.session) {
            let removed_tables = vec![table_id];
            session.change_subscriptions(ChangeSubscriptions {
                removed_tables,
                ..session.build_empty_change()
            });
        }
    }

    pub fn apply_event(&self, event: FeedEvent) -> Result<()> {
        let mut state = self.state.lock();
        match event {
            FeedEvent::Metadata { version, metadata } => {
                state.metadata_version = Some(version);
                *self.placement_log.lock() = PlacementLog::new(metadata.placement_epoch);
                self.publish_metadata(*metadata);
            }
            FeedEvent::MetadataChanges { version, changes } => {
                let mut metadata = ClusterMetadata::clone(&self.metadata.load());
                for change in changes.iter() {
                    change.clone().apply_to(&mut metadata);
                    if let MetadataChange::Placement(table_id, _) = change {
                        self.placement_log
                            .lock()
                            .record_change(metadata.placement_epoch, *table_id);
                    }
                }
                state.metadata_version = Some(version);
                self.publish_metadata(metadata);
            }
            FeedEvent::Delta(delta) => {
                self.last_commit.lock().record_delta(&delta);
                let subscription = state.tables.get_mut(&delta.table_id);
                if !matches!(subscription, Some(Subscription::Installed { .. })) {
                    self.sink.record_change(delta.table_id, Some(&delta));
                }
                if let Some(subscription) = subscription {
                    self.apply_delta(subscription, delta)?;
                }
            }
            FeedEvent::InstallTable(_, part) => {
                let Some(history) = state.assembler.add_part(part)? else { return Ok(()) };
                let head = history.get_head();
                if let Some(subscription) = state.tables.get_mut(&head.table_id)
                    && subscription.get_version() <= head.version
                {
                    match subscription {
                        Subscription::CatchingUp { history: pending_history, .. } => {
                            *pending_history = history
                        }
                        Subscription::Installed { .. } => {
                            self.install_table(subscription, *history)
                        }
                    }
                }
            }
            FeedEvent::CaughtUp { table_id, change_count: answered_count } => {
                if let Some(subscription) = state.tables.get_mut(&table_id)
                    && let Subscription::CatchingUp { history, change_count, .. } = subscription
                    && *change_count == answered_count
                {
                    let history = TableHistory::clone(history);
                    self.install_table(subscription, history);
                }
            }
            FeedEvent::TableChanged(table_id, delta) => {
                delta.iter().for_each(|delta| self.last_commit.lock().record_delta(delta));
                self.sink.record_change(table_id, delta.as_deref())
            }
            FeedEvent::DropTable(table_id) => {
                if let Entry::Occupied(entry) = state.tables.entry(table_id)
                    && let Subscription::Installed { .. } = entry.remove()
                {
                    self.sink.drop_table(table_id);
                }
            }
        }
        Ok(())
    }

    pub fn publish_metadata(&self, metadata: ClusterMetadata) {
        let metadata = Arc::new(metadata);
        self.metadata.store(metadata.clone());
        self.metadata_sender.send_replace(metadata);
    }

    fn install_table(&self, subscription: &mut Subscription, history: TableHistory) {
        let head = history.get_head();
        let installed =
            Subscription::Installed { version: head.version, transaction_id: head.transaction_id };
        self.last_commit.lock().record_head(head);
        self.sink.install_table(history);
        if let Subscription::CatchingUp { waiters, .. } = std::mem::replace(subscription, installed)
        {
            waiters.into_iter().for_each(|waiter| waiter.send(()).unwrap_or_default());
        }
    }

    fn apply_delta(&self, subscription: &mut Subscription, delta: Arc<Delta>) -> Result<()> {
        let known_version = subscription.get_version();
        // The queue may still hold the deltas of an earlier subscription to the table. The answer to
        // a pending one starts again after `known_version`.
        let is_pending = matches!(subscription, Subscription::CatchingUp { .. });
        if delta.version <= known_version || is_pending && delta.version > known_version.get_next()
        {
            return Ok(());
        }
        ensure!(
            delta.version == known_version.get_next(),
            Internal,
            "the feed skipped from version {known_version} to {} of table {}",
            delta.version,
            delta.table_id
        );
        match subscription {
            Subscription::CatchingUp { history, .. } => history.apply_delta(delta)?,
            Subscription::Installed { version, transaction_id } => {
                (*version, *transaction_id) = (delta.version, delta.transaction_id);
                self.sink.apply_delta(delta);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{HistoryPart, TableState};

    use super::*;

    #[test]
    fn table_is_installed_only_by_the_answer_to_its_own_subscription() {
        let (replica, table_id) = (Replica::new(Arc::new(())), TableId(1));
        let history = Box::new(TableHistory::new(TableState::new_uncommitted(table_id)));
        let (waiters, change_count) = (Vec::new(), 2);
        let subscription =
            Subscription::CatchingUp { history: history.clone(), waiters, change_count };
        replica.state.lock().tables.insert(table_id, subscription);

        replica.apply_event(FeedEvent::InstallTable(table_id, HistoryPart::Last(history))).unwrap();
        replica.apply_event(FeedEvent::CaughtUp { table_id, change_count: 0 }).unwrap();
        assert!(!replica.is_installed(table_id));
        replica.apply_event(FeedEvent::CaughtUp { table_id, change_count }).unwrap();
        assert!(replica.is_installed(table_id));
    }
}
