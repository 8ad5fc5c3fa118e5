"""The fence when the store fails or delays a request that adds or removes it."""

from datetime import timedelta
from itertools import count

import pytest
from bucket import PlainTable, find_plain_table
from cluster import ApiError, RemoteTable, wait_until
from rows import make_rows
from store_proxy import start_proxied_cluster
from test_deregistration import check_table_is_plain, read_keys
from test_fence import check_writes_are_refused


def is_manifest_change(method, target):
    return method != "GET" and b".manifest" in target


def test_catalog_removes_the_fence_that_a_deregistration_leaves(tmp_path):
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        table = RemoteTable(cluster.api, "t").create(make_rows([1]))
        plain_table, indexes = find_plain_table(cluster, table), count()
        table.post("tags/create", {"tag": "head", "version": 1})
        proxy.is_delayed = lambda *request: is_manifest_change(*request) and next(indexes) == 1
        with pytest.raises(ApiError, match="has left the catalog"):
            table.post("deregister")

        def clean_up_table():
            try:
                return plain_table.open().cleanup_old_versions(timedelta(0))
            except (OSError, ValueError):
                return None

        wait_until(clean_up_table, "the table is writable", timeout_s=300)
        check_table_is_plain(plain_table, {"head": [1]})


def test_registration_that_the_catalog_refuses_deletes_no_key_that_lance_reuses(tmp_path):
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        plain_table, table, methods = (
            PlainTable(cluster, "t.lance"),
            RemoteTable(cluster.api, "t"),
            [],
        )
        plain_table.write(make_rows([1]), "create")

        def take_name_before_the_fence(method, target):
            if is_manifest_change(method, target):
                methods.append(method)
                if len(methods) == 1:
                    table.post("declare")
            return False

        proxy.is_delayed = take_name_before_the_fence
        with pytest.raises(ApiError, match="AlreadyExists"):
            table.post("register", {"location": plain_table.uri})
        assert set(methods) == {"PUT"}
        plain_table.write(make_rows([2]), "append")
        assert read_keys(plain_table) == [1, 2]
        check_table_is_plain(plain_table, {})


def test_new_table_gets_its_fence_after_a_store_failure(tmp_path):
    with start_proxied_cluster(tmp_path, "--cache-set=export_requests_per_s=0") as (cluster, proxy):
        proxy.is_delayed = is_manifest_change
        table = RemoteTable(cluster.api, "t").create(make_rows([1]))
        assert proxy.send_delayed
        plain_table = find_plain_table(cluster, table)
        plain_table.wait_for_version(1)
        check_writes_are_refused(plain_table)


def test_loser_of_concurrent_registrations_leaves_the_table_fenced(tmp_path):
    with start_proxied_cluster(tmp_path) as (cluster, proxy):
        plain_table, indexes = PlainTable(cluster, "t.lance"), count()
        stale_dataset = plain_table.write(make_rows([1]), "create")
        body = {"location": plain_table.uri}

        def register_after_the_fence(method, target):
            if is_manifest_change(method, target) and next(indexes) == 0:
                RemoteTable(cluster.api, "winner").post("register", body)

        proxy.delay_reply = register_after_the_fence
        with pytest.raises(ApiError):
            RemoteTable(cluster.api, "loser").post("register", body)
        assert RemoteTable(cluster.api, "winner").get_version() == 3
        check_writes_are_refused(plain_table)
        with pytest.raises((OSError, ValueError), match="cannot be written"):
            stale_dataset.insert(make_rows([2]))
        assert plain_table.open().version == 3
