//! What a read barrier waits for.

use std::{
    pin::pin,
    sync::{Arc, mpsc},
};

use futures::poll;
use parking_lot::Mutex;
use pennon_catalog_client::FeedSink;
use pennon_core::{Delta, TableHistory, TableId};

use crate::{cluster::Cluster, writer::Writer};

/// Blocks the feed at each delta until the channel is closed.
struct BlockingSink(Mutex<mpsc::Receiver<()>>);

impl FeedSink for BlockingSink {
    fn install_table(&self, _: TableHistory) {}

    fn apply_delta(&self, _: Arc<Delta>) {
        let _ = tokio::task::block_in_place(|| self.0.lock().recv());
    }

    fn drop_table(&self, _: TableId) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn table_barrier_waits_only_for_its_table_and_for_the_metadata() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let (written_table, other_table) =
        (writer.create_table("written", None).await, writer.create_table("other", None).await);
    let (release, released) = mpsc::channel();
    let client = cluster.connect_client(None, Arc::new(BlockingSink(released.into()))).await;
    client.subscribe(written_table.id).await.unwrap();
    client.subscribe(other_table.id).await.unwrap();
    client.pass_read_barrier().await.unwrap();
    writer.append_file(&cluster, &written_table, writer.new_shared_location()).await;

    let mut written_barrier = pin!(client.pass_table_barrier(written_table.id));
    let mut whole_barrier = pin!(client.pass_read_barrier());
    assert!(poll!(&mut written_barrier).is_pending() && poll!(&mut whole_barrier).is_pending());
    client.pass_table_barrier(other_table.id).await.unwrap();
    assert!(poll!(&mut written_barrier).is_pending() && poll!(&mut whole_barrier).is_pending());

    writer.create_table("later", None).await;
    let lag = client.get_barrier_rounds().join_next_round(None).await.unwrap();
    assert!(lag.unwrap().concerns_table(other_table.id));
    drop(release);
    written_barrier.await.unwrap();
    whole_barrier.await.unwrap();
}
