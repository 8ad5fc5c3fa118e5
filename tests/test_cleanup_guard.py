"""The branch file that stops the cleanup of old Lance releases, from its PUT to its deletion."""

import json
import os
import signal
import time

import pytest
from bucket import find_plain_table
from cluster import REPOSITORY_ROOT, ApiError, RemoteTable, start_cluster, wait_until
from rows import make_rows
from store_proxy import start_proxied_cluster
from test_cleanup import SETTINGS as CLEANUP_SETTINGS
from test_cleanup import wait_for_cleanup
from test_deregistration import (
    check_table_is_plain,
    create_tagged_table,
    fail_deregistration,
    read_keys,
    register_tagged_table,
)
from test_export import EXPORT_OFTEN


def list_guards(plain_table):
    return list(plain_table.list_objects("_refs/branches/"))


def is_guard_request(expected_method):
    return lambda method, target: method == expected_method and b"pennon-guard" in target


def test_guarded_directory_is_read_and_is_no_fork(tmp_path):
    with start_cluster(tmp_path, "--cache-nodes=1", *EXPORT_OFTEN) as cluster:
        table, plain_table = register_tagged_table(cluster)
        with pytest.raises(RuntimeError, match="Pennon manages this table"):
            plain_table.open().branches.list()
        dataset = plain_table.wait_for_version(table.insert(make_rows([2])))
        assert (read_keys(plain_table), read_keys(plain_table, "golden")) == ([1, 2], [1])
        assert (list(dataset.tags.list()), len(dataset.versions()) > 1) == (["golden"], True)
        assert not table.open_lance().branches.list()
        table.post("deregister")
        check_table_is_plain(plain_table, {"golden": [1]})


def test_failed_deregistration_guards_its_writable_manifests(private_cluster):
    table, plain_table = create_tagged_table(private_cluster)
    table.insert(make_rows([3]))
    assert not list_guards(plain_table)
    fail_deregistration(private_cluster, table)
    assert list_guards(plain_table)
    table.post("deregister")
    check_table_is_plain(plain_table, {"golden": [1, 2]})


def test_export_repeats_a_failed_put_and_cleanup_deletes_a_late_one(tmp_path):
    settings = [*CLEANUP_SETTINGS, "--catalog-set=transaction_lifetime_s=15"]
    with start_proxied_cluster(tmp_path, *settings) as (cluster, proxy):
        proxy.is_delayed = is_guard_request("PUT")
        table, plain_table = register_tagged_table(cluster)
        wait_until(lambda: list_guards(plain_table), "an export writes the guard")
        table.post("deregister")
        assert proxy.send_delayed()[0] == 200
        wait_until(lambda: not list_guards(plain_table), "the guard is deleted", timeout_s=300)
        check_table_is_plain(plain_table, {"golden": [1]})


def test_deletion_of_an_earlier_guard_keeps_that_of_the_next_table(tmp_path):
    with start_proxied_cluster(tmp_path, *CLEANUP_SETTINGS) as (cluster, proxy):
        table, plain_table = register_tagged_table(cluster)
        proxy.is_delayed = is_guard_request("POST")
        with pytest.raises(ApiError, match="has left the catalog"):
            table.post("deregister")
        table.post("register", {"location": plain_table.uri})
        proxy.send_delayed()
        wait_for_cleanup(cluster)
        [key] = list_guards(plain_table)
        assert key.endswith(f"-{table.get_id()}.json")


def test_dropped_table_without_a_guard_gets_one(tmp_path):
    """Release 16d2364 wrote no guard."""
    with start_cluster(
        tmp_path, "--cache-nodes=1", "--catalog-set=cleanup_interval_ms=200"
    ) as cluster:
        table, plain_table = register_tagged_table(cluster)
        [key] = list_guards(plain_table)
        cluster.connect_store().delete_object(Bucket="pennon", Key=key)
        table.post("drop")
        wait_until(lambda: list_guards(plain_table) == [key], "cleanup writes the guard")


def test_late_backup_of_a_tag_stops_neither_lance_nor_a_registration(tmp_path):
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table, plain_table = register_tagged_table(cluster)
        table.post("tags/delete", {"tag": "golden"})
        proxy.is_delayed = lambda method, target: method == "PUT" and b".tag" in target
        with pytest.raises(ApiError, match="Internal"):
            table.post("deregister")
        table.post("deregister")
        assert proxy.send_delayed()[0] == 200
        check_table_is_plain(plain_table, {})
        table.post("register", {"location": plain_table.uri})
        table.post("deregister")
        assert not list_guards(plain_table)


def test_late_placeholder_of_a_deregistered_table_is_deleted(tmp_path):
    settings = [*CLEANUP_SETTINGS, "--catalog-set=transaction_lifetime_s=15"]
    with start_proxied_cluster(tmp_path, *settings) as (cluster, proxy):
        proxy.is_delayed = lambda method, target: method == "PUT" and b".manifest" in target
        table = RemoteTable(cluster.api, "t")
        table.post("declare")
        plain_table = find_plain_table(cluster, table)
        table.post("deregister")
        time.sleep(1)  # Cleanup looks for the placeholder.
        assert proxy.send_delayed()[0] == 200
        wait_until(lambda: not plain_table.list_objects("_versions/"), "cleanup deletes it")


def test_late_placeholder_below_the_head_of_a_deregistered_table_is_deleted(tmp_path):
    settings = [*CLEANUP_SETTINGS, "--catalog-set=transaction_lifetime_s=15"]
    with start_proxied_cluster(tmp_path, *settings) as (cluster, proxy):
        proxy.is_delayed = lambda method, target: method == "PUT" and b".manifest" in target
        table = RemoteTable(cluster.api, "t")
        table.write_lance(make_rows([1]), "create")
        table.write_lance(make_rows([2]), "append")
        plain_table = find_plain_table(cluster, table)
        table.post("deregister")
        manifest_keys = set(plain_table.list_objects("_versions/"))
        assert proxy.send_delayed()[0] == 200
        wait_until(
            lambda: set(plain_table.list_objects("_versions/")) == manifest_keys,
            "cleanup deletes the placeholder",
        )
        check_table_is_plain(plain_table, {})


def test_direct_commit_to_an_unfenced_declared_table_is_reported_as_a_fork(tmp_path):
    with start_cluster(tmp_path, "--cache-nodes=1", *EXPORT_OFTEN) as cluster:
        table = RemoteTable(cluster.api, "t")
        table.post("declare")
        plain_table = find_plain_table(cluster, table)
        [fence_key] = plain_table.list_objects("_versions/")
        [node] = cluster.get_nodes("cache")
        os.kill(node["pid"], signal.SIGSTOP)  # It would put the fence again.
        try:
            cluster.connect_store().delete_object(Bucket="pennon", Key=fence_key)
            plain_table.write(make_rows([1]), "create")
        finally:
            os.kill(node["pid"], signal.SIGCONT)
        wait_until(lambda: cluster.sum_metric("pennon_forked_tables") == 1, "the fork is reported")


def test_bucket_policy_grants_nothing():
    """The manual attaches it to every identity, also to one that may read no table."""
    policy = json.loads((REPOSITORY_ROOT / "deploy/direct-reader-policy.json").read_text())
    assert {statement["Effect"] for statement in policy["Statement"]} == {"Deny"}
