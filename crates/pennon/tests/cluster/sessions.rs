//! The versions that a client with session consistency has seen.

use pennon_client::*;
use pennon_proto::catalog::Command;

use crate::fixture::{Fixture, build_row};

#[tokio::test]
async fn session_read_is_not_older_than_a_tag_that_the_client_has_set_or_seen() {
    let fixture = Fixture::start(|_| {}).await;
    let writer = fixture.create_table("memories").await;
    let options = ClientOptions {
        consistency: Consistency::Session,
        ..ClientOptions::new(fixture.cluster.get_api_key())
    };
    let client = Client::connect(&[writer.select_url().await.unwrap()], options).await.unwrap();
    let table = client.open_table("memories").await.unwrap();
    table.open_snapshot(None).await.unwrap();
    for (key, tagging_client) in [(1, &client), (2, writer.get_client())] {
        let row = build_row(key);
        let version = writer.append(&row.schema(), &[row]).await.unwrap().version;
        let command =
            Command::CreateTag { table_id: table.get_id(), tag: format!("tag{key}"), version };
        tagging_client.execute(command).await.unwrap();
        if key == 2 {
            client.list_tables(Vec::new()).await.unwrap();
        }
        assert_eq!(
            table.select_latest_version(),
            VersionSelector::Session { min_version: version }
        );
    }
}
