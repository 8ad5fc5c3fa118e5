//! What a read barrier waits for.

use std::{
    io,
    pin::pin,
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::BytesMut;
use futures::{future::BoxFuture, poll};
use parking_lot::Mutex;
use pennon_catalog_client::{CatalogClient, FeedSink};
use pennon_core::{Delta, TableHistory, TableId};
use pennon_transport::{BoxStream, Connector, connect_socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{
    cluster::{Cluster, wait_until},
    writer::Writer,
};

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

/// Delays each reply.
struct DelayingConnector;

impl Connector for DelayingConnector {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let (mut replies, mut requests) = connect_socket(address).await?.into_split();
            let (stream, relay) = tokio::io::duplex(1 << 16);
            let (mut reader, mut writer) = tokio::io::split(relay);
            tokio::spawn(async move { tokio::io::copy(&mut reader, &mut requests).await });
            tokio::spawn(async move {
                let mut buffer = BytesMut::new();
                while replies.read_buf(&mut buffer).await? > 0 {
                    tokio::time::sleep(Duration::from_millis(2)).await;
                    writer.write_all_buf(&mut buffer).await?;
                }
                writer.shutdown().await
            });
            Ok(Box::new(stream) as BoxStream)
        })
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_behind_a_slow_network_is_eager() {
    let cluster = Cluster::start(3).await;
    let (config, connector) = (cluster.build_client_config(), Arc::new(DelayingConnector));
    let client = CatalogClient::start_with_environment(
        config,
        Arc::new(()),
        connector,
        cluster.build_clock(),
    );
    let client = client.unwrap();
    assert!(!client.has_eager_barriers());
    for _ in 0..10 {
        wait_until("a read barrier", async || client.pass_read_barrier().await.is_ok()).await;
        assert!(client.has_eager_barriers());
    }
}
