//! Names, API keys, leases and registration.

use std::collections::BTreeMap;

use pennon_core::{
    ApiKeyInfo, CompactionIntent, ErrorKind, FileLocation, Fragment, Grant, Intent, Permission,
    Version,
};
use pennon_proto::catalog::{Command, LeaseKind, Registration};

use crate::{
    cluster::{Cluster, wait_until},
    writer::{Writer, parse_name},
};

fn parse_path(identifier: &str) -> Vec<String> {
    identifier.split('$').map(String::from).collect()
}

#[tokio::test]
async fn invalid_command_names_its_cause_and_changes_nothing() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let create_namespace =
        |path| Command::CreateNamespace { path: parse_path(path), properties: BTreeMap::new() };
    let drop_namespace = |path| Command::DropNamespace { path: parse_path(path) };
    for path in ["a", "a$b", "c"] {
        writer.execute(create_namespace(path)).await.unwrap();
    }
    let table_id = writer.create_table("a$b$t", None).await.id;
    let rename = |name: &str| Command::RenameTable { table_id, new_name: parse_name(name) };
    let metadata = writer.client.get_metadata();

    for (command, expected_kind) in [
        (create_namespace("a"), ErrorKind::AlreadyExists),
        (create_namespace("x$y"), ErrorKind::NamespaceNotFound),
        (create_namespace("a$"), ErrorKind::InvalidInput),
        (drop_namespace("a"), ErrorKind::NamespaceNotEmpty),
        (drop_namespace("a$b"), ErrorKind::NamespaceNotEmpty),
        (rename("a$b$t"), ErrorKind::AlreadyExists),
        (rename("x$t"), ErrorKind::NamespaceNotFound),
        (rename(&"n".repeat(256)), ErrorKind::LimitExceeded),
        (
            Command::CreateTag { table_id, tag: "v".into(), version: Version(2) },
            ErrorKind::VersionNotFound,
        ),
        (Command::DeleteTag { table_id, tag: "v".into() }, ErrorKind::NotFound),
        (
            Command::AcquireLease { table_id, kind: LeaseKind::Compaction, duration_s: 0 },
            ErrorKind::InvalidInput,
        ),
        (Command::DeregisterTable { table_id, lease_id: Default::default() }, ErrorKind::Conflict),
        (Command::RevokeApiKey { name: "k".into() }, ErrorKind::NotFound),
        (Command::Restore, ErrorKind::NotFound),
    ] {
        assert_eq!(
            writer.execute(command.clone()).await.unwrap_err().kind,
            expected_kind,
            "{command:?}"
        );
    }
    writer.client.pass_read_barrier().await.unwrap();
    assert_eq!(writer.client.get_metadata(), metadata);

    writer.execute(rename("c$u")).await.unwrap();
    writer.execute(drop_namespace("a$b")).await.unwrap();
    assert_eq!(
        writer.client.get_metadata().table_ids.keys().collect::<Vec<_>>(),
        [&parse_name("c$u")]
    );
}

#[tokio::test]
async fn repeated_declaration_returns_the_same_table_and_a_recreated_name_gets_a_new_id() {
    let cluster = Cluster::start(1).await;
    let client = Writer::connect(&cluster).await.client;
    let command = Command::DeclareTable {
        name: parse_name("t"),
        retention_s: None,
        properties: BTreeMap::new(),
    };
    let transaction_id = client.new_transaction_id();
    let declare = async || {
        client.execute_once(transaction_id, command.clone()).await.unwrap().into_table().unwrap()
    };

    let table = declare().await;
    assert_eq!(declare().await, table);
    assert_eq!(client.execute(command.clone()).await.unwrap_err().kind, ErrorKind::AlreadyExists);

    client.execute(Command::DropTable { table_id: table.id }).await.unwrap();
    let recreated = client.execute(command.clone()).await.unwrap().into_table().unwrap();
    assert!(recreated.id != table.id && recreated.location != table.location);
}

#[tokio::test]
async fn api_key_is_visible_until_it_is_revoked() {
    let cluster = Cluster::start(1).await;
    let client = Writer::connect(&cluster).await.client;
    let info = ApiKeyInfo {
        name: "k".into(),
        grant: Grant { namespace: vec![], permission: Permission::Read },
    };

    client.execute(Command::CreateApiKey { hash: [1; 32], info: info.clone() }).await.unwrap();
    assert_eq!(client.get_metadata().api_keys.get(&[1; 32]), Some(&info));
    client.execute(Command::RevokeApiKey { name: info.name }).await.unwrap();
    assert!(client.get_metadata().api_keys.is_empty());
}

#[tokio::test]
async fn api_key_ends_with_its_namespace() {
    let cluster = Cluster::start(1).await;
    let client = Writer::connect(&cluster).await.client;
    let create_key = |index: u8, path: &str| {
        let grant = Grant { namespace: parse_path(path), permission: Permission::Admin };
        Command::CreateApiKey { hash: [index; 32], info: ApiKeyInfo { name: path.into(), grant } }
    };
    let list_key_names = || -> Vec<_> {
        client.get_metadata().api_keys.values().map(|info| info.name.clone()).collect()
    };
    let error = client.execute(create_key(0, "a")).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::NamespaceNotFound);
    for (index, path) in (0..).zip(["a", "ab", "c"]) {
        let command = Command::CreateNamespace { path: parse_path(path), properties: [].into() };
        client.execute(command).await.unwrap();
        client.execute(create_key(index, path)).await.unwrap();
    }

    client.execute(Command::DropNamespace { path: parse_path("a") }).await.unwrap();
    assert_eq!(list_key_names(), ["ab", "c"]);

    let replace = |value: String| Command::ReplaceNamespace {
        path: parse_path("c"),
        properties: [("owner".into(), value)].into(),
    };
    let error = client.execute(replace("x".repeat(20_000))).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
    client.pass_read_barrier().await.unwrap();
    assert_eq!(list_key_names(), ["ab", "c"]);
    client.execute(replace("new".into())).await.unwrap();
    assert_eq!(list_key_names(), ["ab"]);
    assert_eq!(client.get_metadata().namespaces[&parse_path("c")]["owner"], "new");
}

#[tokio::test]
async fn lease_suspends_compaction_until_it_expires() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let table = writer.create_table("t", None).await;
    writer.append_file(&cluster, &table, FileLocation::Standalone).await;
    let head = writer.get_head(&table).await;
    let source = &head.fragments.values().next().unwrap().fragment;
    let compact = async || {
        let fragment = Fragment {
            files: vec![writer.new_file(FileLocation::Standalone)],
            ..Fragment::clone(source)
        };
        let intent = CompactionIntent {
            read_version: head.version,
            source_fragment_ids: vec![source.id],
            fragments: vec![fragment],
        };
        writer.client.commit(writer.build_request(&table, Intent::Compaction(intent))).await
    };
    let is_paused = || writer.client.get_metadata().tables[&table.id].is_compaction_paused;

    let command =
        Command::AcquireLease { table_id: table.id, kind: LeaseKind::Compaction, duration_s: 15 };
    let lease_id = writer.execute(command).await.unwrap().into_lease().unwrap();
    assert!(is_paused());
    assert_eq!(compact().await.unwrap_err().kind, ErrorKind::Conflict);

    // A step of over 20 s would count as an outage.
    cluster.advance_clock(16);
    wait_until("the lease to expire", async || !is_paused()).await;
    assert_eq!(compact().await.unwrap().version, Version(3));
    let renewal = Command::RenewLease { table_id: table.id, lease_id, duration_s: 15 };
    assert_eq!(writer.execute(renewal).await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn registered_table_keeps_its_history_and_no_location_is_shared() {
    let cluster = Cluster::start(1).await;
    let writer = Writer::connect(&cluster).await;
    let source = writer.create_table("source", None).await;
    let mut states = Vec::new();
    for _ in 0..4 {
        writer.append_file(&cluster, &source, FileLocation::Standalone).await;
        states.push(writer.get_head(&source).await);
    }
    let last_delta = writer.client.get_delta(source.id, Version(5)).await.unwrap();
    let register = async |name: &str, location: &str| {
        let registration = Registration {
            name: parse_name(name),
            location: location.into(),
            tagged_states: vec![states[0].clone()],
            oldest_state: states[2].clone(),
            deltas: vec![(*last_delta).clone()],
            tags: [("old".into(), Version(2))].into(),
            properties: BTreeMap::new(),
            was_read_only: false,
        };
        writer.execute(Command::RegisterTable(Box::new(registration))).await?.into_table()
    };

    let table = register("t", "data/t.lance").await.unwrap();
    for is_archived in [false, true] {
        assert_eq!(writer.list_versions(&table, None, 10, false).await, [2, 4, 5], "{is_archived}");
        for state in [&states[0], &states[2], &states[3]] {
            let loaded_state =
                writer.client.get_table_state(table.id, state.version).await.unwrap();
            assert_eq!(
                (loaded_state.table_id, &loaded_state.fragments),
                (table.id, &state.fragments)
            );
        }
        let error = writer.client.get_table_state(table.id, Version(3)).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::VersionNotFound);
        writer.execute(Command::Archive).await.unwrap();
    }

    for location in ["data", "data/t.lance", "data/t.lance/inner"] {
        assert_eq!(register("u", location).await.unwrap_err().kind, ErrorKind::AlreadyExists);
    }
    for location in ["", "a/../b", "_pennon/archive", "tables", "a/"] {
        assert_eq!(register("u", location).await.unwrap_err().kind, ErrorKind::InvalidInput);
    }
}
