//! Sends the commit operations that are ready at the same time in one request.
//!
//! The first operation of a group spawns the task that sends it. On a single-threaded runtime that
//! task runs after all tasks that are ready, so no operation waits for a timer.

use std::{
    cell::RefCell,
    sync::{Arc, Weak},
};

use bytes::Bytes;
use parking_lot::Mutex;
use pennon_core::{CommitResult, Result, encoding::encode_list_header, ensure, error};
use pennon_proto::catalog::{MIN_THROTTLED_COMMIT_BYTES, method};
use pennon_transport::{Body, decode_message};
use tokio::sync::oneshot;

use crate::session::Session;

const MAX_GROUP_BYTES: usize = 256 << 10;

type Outcome = Result<Vec<CommitResult>>;

#[derive(Default)]
struct Members {
    operations: Vec<Bytes>,
    outcome_senders: Vec<oneshot::Sender<Outcome>>,
    size_bytes: usize,
}

struct Group {
    session: Arc<Session>,
    /// `None` once the request has been sent.
    members: Mutex<Option<Members>>,
}

thread_local! {
    /// A group has the operations of one thread, so that none waits for another thread's work.
    static NEWEST_GROUP: RefCell<Weak<Group>> = const { RefCell::new(Weak::new()) };
}

/// Makes one attempt of the encoded `CommitOperation`, with no timeout.
pub(crate) async fn send_operation(session: Arc<Session>, operation: Bytes) -> Outcome {
    let (sender, receiver) = oneshot::channel();
    join_group(session, operation, sender);
    receiver.await.unwrap_or_else(|_| Err(error!(OutcomeUnknown, "the catalog leader changed")))
}

fn join_group(session: Arc<Session>, operation: Bytes, sender: oneshot::Sender<Outcome>) {
    let is_alone = operation.len() >= MIN_THROTTLED_COMMIT_BYTES;
    if let Some(group) = NEWEST_GROUP.with_borrow(Weak::upgrade).filter(|_| !is_alone)
        && Arc::ptr_eq(&group.session, &session)
        && let Some(members) = &mut *group.members.lock()
        && members.size_bytes + operation.len() <= MAX_GROUP_BYTES
    {
        return members.add_operation(operation, sender);
    }
    let mut members = Members::default();
    members.add_operation(operation, sender);
    let group = Arc::new(Group { session, members: Mutex::new(Some(members)) });
    if !is_alone {
        NEWEST_GROUP.set(Arc::downgrade(&group));
    }
    tokio::spawn(async move { group.session.closed.run_until_cancelled(group.send()).await });
}

impl Members {
    fn add_operation(&mut self, operation: Bytes, sender: oneshot::Sender<Outcome>) {
        self.size_bytes += operation.len();
        self.operations.push(operation);
        self.outcome_senders.push(sender);
    }
}

impl Group {
    async fn send(&self) {
        let Members { operations, outcome_senders, .. } =
            self.members.lock().take().unwrap_or_default();
        let outcomes = self.call_leader(operations).await;
        let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error); outcome_senders.len()]);
        for (sender, outcome) in outcome_senders.into_iter().zip(outcomes) {
            // A caller that has timed out needs no outcome.
            let _ = sender.send(outcome);
        }
    }

    async fn call_leader(&self, operations: Vec<Bytes>) -> Result<Vec<Outcome>> {
        let operation_count = operations.len();
        let mut body = Body::from(encode_list_header(operation_count));
        body.parts.extend(operations);
        let reply = self.session.connection.call(method::COMMIT, body).await?;
        let outcomes: Vec<Outcome> = decode_message(&reply)?;
        ensure!(
            outcomes.len() == operation_count,
            OutcomeUnknown,
            "the catalog returned {} outcomes for {operation_count} operations",
            outcomes.len()
        );
        Ok(outcomes)
    }
}
