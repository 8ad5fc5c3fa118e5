//! The Rust example of docs/clients.md. tests/test_manual.py checks that the page has this text.

use std::convert::identity as edit;

use crate::fixture::{Fixture, build_row};

#[tokio::test]
async fn rust_example_of_the_manual_runs() -> pennon_core::Result<()> {
    let fixture = Fixture::start(|_| {}).await;
    let url = fixture.create_table("memories").await.select_url().await?;
    let (api_key, batch) = (fixture.cluster.get_api_key(), build_row(1));

    use pennon_client::{Client, ClientOptions};

    let client = Client::connect(&[url], ClientOptions::new(api_key)).await?;
    let table = client.open_table("memories").await?;
    let commit = table.append(&batch.schema(), &[batch]).await?;
    let snapshot = table.open_snapshot(Some(commit.version)).await?;
    let rows = snapshot.take(commit.row_ids.iter().collect(), None).await?.to_record_batch()?;
    snapshot.upsert(&rows.schema(), &[edit(rows)]).await?; // or update, delete

    assert_eq!(table.open_snapshot(None).await?.get_version(), commit.version.get_next());
    Ok(())
}
