//! A client whose hello has protocol version 1.

use std::{io, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use pennon_core::ErrorKind;
use pennon_proto::service::*;
use pennon_transport::{BoxStream, Channel, Connector, Credential, encode_message};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional, duplex},
    net::TcpStream,
};

use crate::cluster::*;

/// The magic and the only version that every released client sends and accepts.
const RELEASED_PREFIX: [u8; 6] = *b"PNON\x01\x00";

struct ReleasedConnector;

impl Connector for ReleasedConnector {
    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<BoxStream>> {
        Box::pin(async move {
            let mut server = TcpStream::connect(address).await?;
            let (stream, mut client) = duplex(1 << 16);
            tokio::spawn(async move {
                let mut prefix = [0; 8];
                client.read_exact(&mut prefix).await?;
                prefix[..6].copy_from_slice(&RELEASED_PREFIX);
                let mut hello = vec![0; u16::from_le_bytes([prefix[6], prefix[7]]).into()];
                client.read_exact(&mut hello).await?;
                server.write_all(&[&prefix[..], &hello].concat()).await?;
                server.read_exact(&mut prefix).await?;
                assert_eq!(prefix[..6], RELEASED_PREFIX);
                client.write_all(&prefix).await?;
                copy_bidirectional(&mut client, &mut server).await
            });
            Ok(Box::new(stream) as BoxStream)
        })
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn released_client_reads_and_must_upgrade_to_write() {
    let cluster = Cluster::start().await;
    let table_id = cluster.create_table().await;
    let rows = encode_rows(&generate_rows([1], 10));
    let version = cluster.commit(table_id, WriteOperation::Append(rows)).await;
    let node = cluster.get_node(NODE_IDS[0]);
    let credential = Credential::ApiKey(node.config.root_api_key.clone());
    let channel =
        Channel::new(&node.cluster.info.rpc_address, Arc::new(ReleasedConnector), credential);
    let call = async |method, body| channel.call(method, body, Duration::from_secs(60)).await;

    let write = WriteRequest {
        table_id,
        transaction_id: node.cluster.catalog.new_transaction_id(),
        writer_id: 1,
        base_version: None,
        operation: WriteOperation::Delete(select_keys([1])),
    };
    for method in [method::WRITE, method::CREATE_TABLE, method::START_UPLOAD] {
        let error = call(method, encode_message(&write).unwrap()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unsupported);
        assert!(error.message.contains("upgrade the client"), "{error}");
    }

    let fetch = FetchRequest {
        table_id,
        version: VersionSelector::Latest,
        rows: select_keys([1]),
        columns: None,
        known_schema_hash: None,
    };
    let reply = call(method::FETCH, encode_message(&fetch).unwrap()).await.unwrap();
    let reply = FetchReply::decode(reply).unwrap();
    assert_eq!((reply.header.version, reply.iter_rows().flatten().count()), (version, 1));
}
