//! The staged rows of one table's small read-modify-writes, until their commits land.
//!
//! An edit of a key that an earlier edit has staged builds on that row, so their uploads and their
//! commits overlap. The catalog accepts it only after that predecessor, so nothing here is needed for
//! safety: the queue only keeps edits from being staged or sent in vain. See journal/queued-edits.md.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{
    FutureExt,
    channel::oneshot,
    future::{BoxFuture, Shared},
};
use parking_lot::Mutex;
use pennon_core::{FileId, KeyList, Predecessor, Result, TransactionId, Version, error};
use tokio::{runtime::Handle, sync::mpsc};

/// The capacity of a map that outlasts a burst.
const IDLE_CAPACITY: usize = 16;

/// The position of an edit in the order of staging.
type EditNumber = u64;
/// Resolves to [`Predecessor::file_id`] after the upload.
type Upload = Shared<oneshot::Receiver<Option<FileId>>>;

/// Starts submissions on one thread, so that the leader receives them in the order of their arrival.
/// It holds at most one for each admitted write.
pub struct SubmissionThread(mpsc::UnboundedSender<BoxFuture<'static, ()>>);

impl SubmissionThread {
    /// `handle` must have one thread.
    pub fn start(handle: &Handle) -> Self {
        let (sender, mut submissions) = mpsc::unbounded_channel();
        handle.spawn(async move {
            while let Some(submission) = submissions.recv().await {
                tokio::spawn(submission);
            }
        });
        Self(sender)
    }
}

/// What an edit leaves for its successors.
pub struct EditedRows {
    pub transaction_id: TransactionId,
    /// The version at which it read the keys that have no predecessor.
    pub read_version: Version,
    /// For each key, its encoded row, or `None` if the key stays absent.
    pub rows: Vec<Option<Bytes>>,
}

struct Edit {
    keys: KeyList,
    schema_hash: u64,
    rows: EditedRows,
    predecessors: Vec<EditNumber>,
    upload: Upload,
    /// It waits until every predecessor has been sent.
    submission: Option<BoxFuture<'static, ()>>,
    is_sent: bool,
}

#[derive(Default)]
struct State {
    last_number: EditNumber,
    /// An edit that fails takes its successors with it, so a missing predecessor has landed.
    edits: BTreeMap<EditNumber, Edit>,
    /// The edits of each key, oldest first, with the key's index in each. None is empty.
    writers: HashMap<Box<[u8]>, VecDeque<(EditNumber, usize)>>,
}

#[derive(Default)]
pub struct EditQueue(Mutex<State>);

/// Dropping it before [`Self::record_commit`] withdraws the edit and all that build on it.
pub struct QueuedEdit {
    queue: Arc<EditQueue>,
    number: EditNumber,
    upload_sender: Option<oneshot::Sender<Option<FileId>>>,
    /// Their file ids are not set yet.
    predecessors: Vec<(Predecessor, Upload)>,
}

impl EditQueue {
    pub fn contains_any_key(&self, keys: &KeyList) -> bool {
        let writers = &self.0.lock().writers;
        !writers.is_empty() && keys.iter().any(|key| writers.contains_key(key))
    }

    /// Calls `build_rows` under the queue's lock. For each of the distinct `keys`, it gets `None` if
    /// no edit has staged the key, or else the newest staged row. Its error queues nothing.
    pub fn stage_edit<T, E>(
        self: &Arc<Self>,
        keys: &KeyList,
        schema_hash: u64,
        build_rows: impl FnOnce(&[Option<&Option<Bytes>>]) -> Result<(EditedRows, T), E>,
    ) -> Result<(QueuedEdit, T), E> {
        let mut state = self.0.lock();
        let find_source = |key| {
            let (number, key_index) = state.writers.get(key)?.back()?;
            let edit = &state.edits[number];
            (edit.schema_hash == schema_hash).then(|| (*number, &edit.rows.rows[*key_index]))
        };
        let sources: Vec<_> = keys.iter().map(find_source).collect();
        let (rows, value) = build_rows(&Vec::from_iter(sources.iter().map(|it| Some((*it)?.1))))?;
        // A commit lists the keys of its rows first.
        let mut written_indexes = Vec::from_iter(0..keys.len());
        written_indexes.sort_by_key(|&index| rows.rows[index].is_none());
        let mut key_indexes = BTreeMap::<_, Vec<u32>>::new();
        for (written_index, index) in (0..).zip(written_indexes) {
            if let Some((number, _)) = sources[index] {
                key_indexes.entry(number).or_default().push(written_index);
            }
        }
        let numbers = key_indexes.keys().copied().collect();
        let describe_predecessor = |(number, key_indexes)| {
            let Edit { rows: EditedRows { transaction_id, read_version, .. }, ref upload, .. } =
                state.edits[&number];
            let file_id = None;
            (Predecessor { transaction_id, file_id, read_version, key_indexes }, upload.clone())
        };
        let predecessors = key_indexes.into_iter().map(describe_predecessor).collect();
        state.last_number += 1;
        let (number, (upload_sender, upload)) = (state.last_number, oneshot::channel());
        for (key_index, key) in keys.iter().enumerate() {
            state.writers.entry(key.into()).or_default().push_back((number, key_index));
        }
        let edit = Edit {
            keys: keys.clone(),
            schema_hash,
            rows,
            predecessors: numbers,
            upload: upload.shared(),
            submission: None,
            is_sent: false,
        };
        state.edits.insert(number, edit);
        let upload_sender = Some(upload_sender);
        Ok((QueuedEdit { queue: self.clone(), number, upload_sender, predecessors }, value))
    }
}

impl State {
    /// Forgets the edit, and the rows of its keys for whose edit `is_obsolete` returns true.
    fn remove_edit(&mut self, number: EditNumber, is_obsolete: impl Fn(EditNumber) -> bool) {
        let Some(edit) = self.edits.remove(&number) else { return };
        for key in edit.keys.iter() {
            let Some(writers) = self.writers.get_mut(key) else { continue };
            writers.retain(|(other, _)| !is_obsolete(*other));
            if writers.is_empty() {
                self.writers.remove(key);
            }
        }
        if self.edits.is_empty() {
            self.writers.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Sends the edit if it has a submission and every predecessor has been sent.
    fn try_send_edit(&mut self, number: EditNumber, thread: &SubmissionThread) -> bool {
        let is_sent = |number| self.edits.get(number).is_none_or(|edit| edit.is_sent);
        let is_ready = self.edits[&number].predecessors.iter().all(is_sent);
        let edit = self.edits.get_mut(&number).expect("the edit exists");
        if let Some(submission) = edit.submission.take_if(|_| is_ready) {
            // After a shutdown, the dropped submission fails its write.
            edit.is_sent = thread.0.send(submission).is_ok();
        }
        edit.is_sent
    }
}

impl QueuedEdit {
    pub fn has_predecessors(&self) -> bool {
        !self.predecessors.is_empty()
    }

    /// Call it once the rows are uploaded. Fails with `Conflict` if a predecessor's upload fails.
    pub async fn wait_for_predecessors(
        &mut self,
        file_id: Option<FileId>,
    ) -> Result<Vec<Predecessor>> {
        let _ = self.upload_sender.take().map(|sender| sender.send(file_id));
        let mut predecessors = Vec::new();
        for (predecessor, upload) in std::mem::take(&mut self.predecessors) {
            let file_id = upload.await.map_err(|_| build_withdrawal_error())?;
            predecessors.push(Predecessor { file_id, ..predecessor });
        }
        Ok(predecessors)
    }

    /// Runs `commit` on `thread`, after those of the predecessors have started. Fails with `Conflict`
    /// if a predecessor is withdrawn before that.
    pub async fn submit_in_order<T: Send + 'static>(
        &self,
        thread: &SubmissionThread,
        commit: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (start_sender, start) = oneshot::channel();
        let (outcome_sender, outcome) = oneshot::channel();
        let submission = async move {
            let _ = start_sender.send(());
            let _ = outcome_sender.send(commit.await);
        };
        self.queue_submission(thread, submission.boxed());
        outcome.await.unwrap_or_else(|_| match start.now_or_never() {
            Some(Ok(())) => Err(error!(OutcomeUnknown, "the submission of the commit has stopped")),
            _ => Err(build_withdrawal_error()),
        })
    }

    fn queue_submission(&self, thread: &SubmissionThread, submission: BoxFuture<'static, ()>) {
        let mut state = self.queue.0.lock();
        let Some(edit) = state.edits.get_mut(&self.number) else { return };
        edit.submission = Some(submission);
        if state.try_send_edit(self.number, thread) {
            let edits = state.edits.range(self.number..);
            let waiting_edits = edits.filter(|(_, edit)| edit.submission.is_some());
            for number in Vec::from_iter(waiting_edits.map(|(number, _)| *number)) {
                state.try_send_edit(number, thread);
            }
        }
    }

    /// Call it once the node's head has the commit. Later edits read its rows from there.
    pub fn record_commit(self) {
        self.queue.0.lock().remove_edit(self.number, |other| other <= self.number);
    }
}

impl Drop for QueuedEdit {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        if !state.edits.contains_key(&self.number) {
            return;
        }
        // All at once, or an edit that is staged again could build on one that is yet to fail.
        let mut withdrawn_numbers = vec![self.number];
        for (number, edit) in state.edits.range(self.number..) {
            if edit.predecessors.iter().any(|it| withdrawn_numbers.binary_search(it).is_ok()) {
                withdrawn_numbers.push(*number);
            }
        }
        for number in withdrawn_numbers {
            state.remove_edit(number, |other| other == number);
        }
    }
}

fn build_withdrawal_error() -> pennon_core::Error {
    error!(Conflict, "the write builds on an earlier write to its keys, which has failed")
}

#[cfg(test)]
mod tests {
    use futures::future::join3;
    use pennon_core::ErrorKind;

    use super::*;

    /// Stages `value` as the row of each key. Returns the values that it was given, or 0 for none.
    fn stage_edit(queue: &Arc<EditQueue>, values: &[i64], value: u8) -> (QueuedEdit, Vec<u8>) {
        let mut keys = KeyList::default();
        values.iter().for_each(|&value| keys.push_integer(value));
        let result = queue.stage_edit(&keys, 0, |staged_rows| {
            let rows = vec![Some(Bytes::from(vec![value])); keys.len()];
            let (transaction_id, read_version) = Default::default();
            let values = staged_rows.iter().map(|row| row.map_or(0, |it| it.as_ref().unwrap()[0]));
            Ok::<_, ()>((EditedRows { transaction_id, read_version, rows }, values.collect()))
        });
        result.unwrap()
    }

    #[tokio::test]
    async fn failure_withdraws_exactly_the_edits_that_build_on_it() {
        let (queue, thread) = (Arc::default(), SubmissionThread::start(&Handle::current()));
        let _first = stage_edit(&queue, &[1], 1);
        let (second, _) = stage_edit(&queue, &[1, 2], 2);
        let (mut third, _) = stage_edit(&queue, &[2, 3], 3);
        let (fourth, values) = stage_edit(&queue, &[1, 3, 4], 4);
        assert_eq!(values, [2, 3, 0]);
        let _unrelated = stage_edit(&queue, &[5], 5);
        drop(second);
        assert_eq!(stage_edit(&queue, &[1, 2, 3, 4, 5], 6).1, [1, 0, 0, 0, 5]);
        assert_eq!(third.wait_for_predecessors(None).await.unwrap_err().kind, ErrorKind::Conflict);
        let outcome = fourth.submit_in_order(&thread, async { Ok(()) }).await;
        assert_eq!(outcome.unwrap_err().kind, ErrorKind::Conflict);
    }

    #[tokio::test]
    async fn commits_start_in_the_order_of_staging() {
        let (queue, thread) = (Arc::default(), SubmissionThread::start(&Handle::current()));
        let edits = [&[1][..], &[1, 2], &[2]].map(|keys| stage_edit(&queue, keys, 1).0);
        let order = Arc::new(Mutex::new(Vec::new()));
        let submit = |index: usize| {
            let order = order.clone();
            edits[index].submit_in_order(&thread, async move {
                order.lock().push(index);
                Ok(())
            })
        };
        assert_eq!(join3(submit(2), submit(1), submit(0)).await, (Ok(()), Ok(()), Ok(())));
        assert_eq!(*order.lock(), [0, 1, 2]);
    }

    #[test]
    fn commit_hides_the_older_rows_of_its_keys() {
        let queue = Arc::<EditQueue>::default();
        let (first, _) = stage_edit(&queue, &[1, 2], 1);
        stage_edit(&queue, &[1], 2).0.record_commit();
        assert_eq!(stage_edit(&queue, &[1, 2], 3).1, [0, 1]);
        first.record_commit();
        let state = queue.0.lock();
        assert!(state.edits.is_empty() && state.writers.is_empty());
    }
}
