//! Sends the small fills of concurrent commits to a peer in one message.
//!
//! A fill runs beside its upload, which takes far longer, so it may wait for others. It is sent at
//! once if the peer got no recent message, or when one of the group's uploads has finished.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use pennon_cache::{Admission, Extent, ExtentKey};
use pennon_core::NodeId;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};
use tokio_util::sync::CancellationToken;

/// The least time between two messages to a peer, unless a commit waits for the second.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(25);
const MAX_GROUP_BYTES: usize = 256 << 10;

type Extents = Vec<(ExtentKey, Extent)>;

pub(super) struct FillGroup {
    /// `None` once they have been taken for the message.
    extents: Mutex<Option<Extents>>,
    is_needed: Notify,
    /// Cancelled once the peer has answered or the call has failed.
    finished: CancellationToken,
}

impl FillGroup {
    pub async fn wait_until_finished(&self) {
        if !self.finished.is_cancelled() {
            self.is_needed.notify_one();
            self.finished.cancelled().await;
        }
    }
}

struct NewestGroup {
    group: Arc<FillGroup>,
    size_bytes: usize,
    send_at: Instant,
}

#[derive(Default)]
pub(super) struct FillGroups(Mutex<BTreeMap<(NodeId, Admission), NewestGroup>>);

impl FillGroups {
    /// `send` is called, on a new task, only if `extents` start a group.
    pub fn add_extents<F: Future<Output = ()> + Send>(
        &self,
        destination: (NodeId, Admission),
        extents: &[(ExtentKey, Extent)],
        send: impl FnOnce(Extents) -> F + Send + 'static,
    ) -> Arc<FillGroup> {
        let size_bytes = extents.iter().map(|(_, extent)| extent.get_data().len()).sum();
        let mut groups = self.0.lock();
        let mut send_at = Instant::now();
        if let Some(newest) = groups.get_mut(&destination) {
            if let Some(group_extents) = &mut *newest.group.extents.lock() {
                if newest.size_bytes + size_bytes <= MAX_GROUP_BYTES {
                    newest.size_bytes += size_bytes;
                    group_extents.extend_from_slice(extents);
                    return newest.group.clone();
                }
                newest.group.is_needed.notify_one();
            }
            send_at = send_at.max(send_at.min(newest.send_at) + MIN_SEND_INTERVAL);
        } else {
            // Forgets the peers that have left.
            groups.retain(|_, newest| newest.send_at + MIN_SEND_INTERVAL > send_at);
        }
        let (is_needed, finished) = Default::default();
        let group = Arc::new(FillGroup {
            extents: Mutex::new(Some(extents.to_vec())),
            is_needed,
            finished,
        });
        groups.insert(destination, NewestGroup { group: group.clone(), size_bytes, send_at });
        let (sent_group, guard) = (group.clone(), group.finished.clone().drop_guard());
        tokio::spawn(async move {
            let _guard = guard;
            if Instant::now() < send_at {
                let _ = timeout_at(send_at, sent_group.is_needed.notified()).await;
            }
            let extents = sent_group.extents.lock().take();
            send(extents.unwrap_or_default()).await;
        });
        group
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::mpsc;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fills_share_a_message_and_never_delay_a_finished_upload() {
        let (groups, (sender, mut messages)) = (FillGroups::default(), mpsc::unbounded_channel());
        let started_at = Instant::now();
        let add_extent = |key, size_bytes| {
            let extents = [(ExtentKey(key), Extent::from_records(&[vec![0; size_bytes]]))];
            let sender = sender.clone();
            let send = move |extents: Extents| async move {
                let keys = Vec::from_iter(extents.iter().map(|(key, _)| key.0));
                sender.send((keys, started_at.elapsed())).unwrap();
            };
            groups.add_extents((NodeId(1), Admission::SecondCopy), &extents, send)
        };
        add_extent(1, 1);
        assert_eq!(messages.recv().await, Some((vec![1], Duration::ZERO)));
        add_extent(2, 1);
        add_extent(3, 1);
        assert_eq!(messages.recv().await, Some((vec![2, 3], MIN_SEND_INTERVAL)));
        add_extent(4, MAX_GROUP_BYTES);
        add_extent(5, 1).wait_until_finished().await;
        assert_eq!(messages.recv().await, Some((vec![4], MIN_SEND_INTERVAL)));
        assert_eq!(messages.recv().await, Some((vec![5], MIN_SEND_INTERVAL)));
    }
}
