"""Deletes by a filter, and by a time to live."""

import asyncio
import datetime
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lancedb
import pyarrow as pa
import pytest
from cluster import ApiError, RemoteTable, wait_until
from node_process import stop_node
from rows import keep_row_addresses, scan_keys

import pennon

UTC = datetime.timezone.utc


@pytest.fixture
def database(cluster):
    return pennon.connect(cluster.url, cluster.api_key)


def build_rows(keys):
    return pa.table({"id": list(keys), "user_id": [key % 3 for key in keys]})


@pytest.mark.parametrize("kind", ["keyed", "keyless", "row addresses"])
def test_delete_removes_exactly_the_matches_in_one_version(database, table, kind):
    if kind == "row addresses":
        table.write_lance(keep_row_addresses(build_rows(range(20_000))), "create")
    else:
        table.create(
            build_rows(range(20_000)), **({"primary_key": "id"} if kind == "keyed" else {})
        )
    native_table = database.open_table(table.name)
    native_table.append([{"id": -1, "user_id": 1}, {"id": -2, "user_id": None}])
    assert native_table.delete(where="user_id != 0 AND id < 19000").version == 3
    expected = [-2, *(key for key in range(20_000) if key % 3 == 0 or key >= 19_000)]
    assert scan_keys(table) == expected
    assert native_table.delete(where="user_id = 7").version == 4
    for condition in ["missing = 1", "user_id = 'one'", "", "id = 1; DROP TABLE t"]:
        with pytest.raises((pennon.InvalidInputError, pennon.NotFoundError)):
            native_table.delete(where=condition)
    with pytest.raises(pennon.InvalidInputError, match="exactly one"):
        native_table.delete([3], where="id = 3")
    assert (table.get_version(), scan_keys(table)) == (4, expected)


def test_repeat_deletes_no_later_match(cluster, table):
    table.create(build_rows(range(6)), primary_key="id")
    transaction_id = cluster.api.post("/v1/transaction-id")["transaction_id"]
    for index, api in enumerate(cluster.get_node_apis()):
        reply = RemoteTable(api, table.name).post(
            "delete", {"predicate": "user_id = 1"}, transaction_id=transaction_id
        )
        assert (reply["version"], reply["num_deleted_rows"]) == (2, 2)
        table.insert(build_rows([10 + 3 * index]))
    with pytest.raises(ApiError, match="InvalidInput"):
        table.post("delete", {"predicate": "user_id = 2"}, transaction_id=transaction_id)
    assert scan_keys(table) == [0, 2, 3, 5, 10, 13, 16]
    remote = lancedb.connect(
        "db://pennon", api_key=cluster.api_key, host_override=cluster.url, region="local"
    )
    remote.open_table(table.name).delete("id > 10")
    assert scan_keys(table) == [0, 2, 3, 5, 10]


def test_snapshot_deletes_its_own_matches_or_conflicts(database, table):
    native_table = database.create_table(table.name, build_rows(range(6)), "id")
    snapshot = native_table.snapshot()
    native_table.upsert([{"id": 1, "user_id": 2}])
    with pytest.raises(pennon.ConflictError):
        snapshot.delete(where="user_id = 1")
    snapshot.delete(where="user_id = 2")
    assert scan_keys(table) == [0, 1, 3, 4]


def test_delete_lands_beside_hot_edits_and_removes_no_row_that_has_stopped_matching(cluster, table):
    async def run_writers():
        database = await pennon.connect_async(cluster.url, cluster.api_key)
        rows = [{"id": key, "user_id": key // 10, "count": 0} for key in range(50)]
        native_table, is_stopped = await database.create_table(table.name, rows, "id"), False

        async def run_writer(index):
            while not is_stopped:
                await native_table.increment([{"id": key, "count": 1} for key in range(50)])
                await native_table.update([{"id": index, "user_id": time.time_ns() // 1000 % 5}])

        writers = [asyncio.create_task(run_writer(index)) for index in range(0, 50, 2)]
        await asyncio.sleep(0.5)
        for user_id in range(4):
            version = (await native_table.delete(where=f"user_id = {user_id}")).version
            before, after = [
                (await (await native_table.snapshot(it)).get(range(50))).to_pylist()
                for it in [version - 1, version]
            ]
            assert {row["user_id"] for row in before if row not in after} == {user_id}
            assert not [row for row in after if row["user_id"] == user_id and row["id"] % 2]
        is_stopped = True
        await asyncio.gather(*writers)

    asyncio.run(run_writers())


TIME_COLUMNS = {
    "zoned": (pa.timestamp("ns", "Asia/Tokyo"), lambda time: time),
    "naive": (pa.timestamp("s"), lambda time: time.replace(tzinfo=None)),
    "date": (pa.date32(), lambda time: time.date()),
    "seen at": (pa.float64(), lambda time: time.timestamp()),
    "integer": (pa.uint32(), lambda time: int(time.timestamp())),
}


@pytest.mark.parametrize("column", TIME_COLUMNS)
def test_only_rows_past_their_time_to_live_are_deleted(database, table, column):
    data_type, convert_time = TIME_COLUMNS[column]
    now, day = datetime.datetime.now(UTC).replace(microsecond=0), datetime.timedelta(days=1)
    times = [now - 3 * day, now - day + datetime.timedelta(minutes=10), now + day]
    values = pa.array([*map(convert_time, times), None], data_type)
    native_table = database.create_table(table.name, pa.table({"id": range(4), column: values}))
    native_table.set_ttl(column, 86_400)
    wait_until(lambda: table.get_version() == 2, "a row expires")
    assert native_table.take(range(4))["id"].to_pylist() == [1, 2, 3]
    description = native_table.describe()
    assert (description.ttl_column, description.ttl_s) == (column, 86_400)


def rename_and_roll_back(dataset):
    dataset.alter_columns({"path": "at", "name": "old"})
    dataset.checkout_version(1).restore()


def exchange_names(dataset):
    for path, name in [("at", "old"), ("rank", "at"), ("old", "rank")]:
        dataset.alter_columns({"path": path, "name": name})


COLUMN_CHANGES = {
    "drop": (lambda dataset: dataset.drop_columns(["at"]), None),
    "rename": (lambda dataset: dataset.alter_columns({"path": "at", "name": "old"}), "old"),
    "rename beside a cast": (
        lambda dataset: dataset.alter_columns(
            {"path": "at", "name": "old"}, {"path": "rank", "data_type": pa.uint32()}
        ),
        "old",
    ),
    "rename and rollback": (rename_and_roll_back, "at"),
    "exchange of names": (exchange_names, "rank"),
    "cast": (lambda dataset: dataset.alter_columns({"path": "at", "data_type": pa.uint32()}), None),
    "other column": (lambda dataset: dataset.drop_columns(["rank"]), "at"),
}


@pytest.mark.parametrize("change", COLUMN_CHANGES)
def test_time_to_live_follows_its_column(database, table, change):
    change_columns, expected_column = COLUMN_CHANGES[change]
    native_table = database.create_table(table.name, [{"id": 1, "at": int(time.time()), "rank": 1}])
    native_table.set_ttl("at", 86_400)
    change_columns(table.open_lance())
    assert native_table.describe().ttl_column == expected_column


def test_time_to_live_does_not_move_to_a_column_that_had_its_field_id(database, table):
    native_table = database.create_table(table.name, [{"id": 1}])
    dataset = table.open_lance()
    dataset.add_columns({"rank": "id"})
    dataset.drop_columns(["rank"])
    dataset.add_columns({"at": f"id + {int(time.time())}"})
    native_table.set_ttl("at", 86_400)
    dataset.checkout_version(2).restore()
    assert native_table.describe().ttl_column is None


@pytest.mark.parametrize("is_renamed", [False, True])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_rollback_to_a_replaced_column_ends_time_to_live(
    database, table, is_overwritten, is_renamed
):
    native_table, now_s = database.create_table(table.name, [{"id": 1}]), int(time.time())
    dataset = table.open_lance()
    dataset.add_columns({"at": "id + 3600"})
    old_version = dataset.version
    if is_overwritten:
        dataset.insert(pa.table({"id": [1], "at": [now_s]}), mode="overwrite")
    else:
        dataset.drop_columns(["at"])
        dataset.add_columns({"at": f"id + {now_s}"})
    if is_renamed:
        dataset.alter_columns({"path": "at", "name": "renamed"})
    native_table.set_ttl("renamed" if is_renamed else "at", 86_400)
    dataset.checkout_version(old_version).restore()
    description = native_table.describe()
    assert (description.ttl_column, description.row_count) == (None, 1)


def test_rollback_over_other_changes_keeps_time_to_live(database, table):
    rows = [{"id": 1, "at": int(time.time()), "rank": 1}]
    native_table = database.create_table(table.name, rows, primary_key="id")
    native_table.set_ttl("at", 86_400)
    native_table.upsert(rows)
    dataset = table.open_lance()
    dataset.drop_columns(["rank"])
    dataset.alter_columns({"path": "at", "name": "old"})
    dataset.alter_columns({"path": "old", "name": "at"})
    dataset.checkout_version(1).restore()
    assert native_table.describe().ttl_column == "at"
    dataset.checkout_version(dataset.latest_version).restore()
    assert native_table.describe().ttl_column == "at"


@pytest.mark.parametrize("is_rewritten", [False, True])
def test_second_rollback_keeps_time_to_live(database, table, is_rewritten):
    rows = pa.table({"id": [1], "at": [int(time.time())]})
    native_table = database.create_table(table.name, rows)
    dataset = table.open_lance()
    dataset.insert(rows)
    if is_rewritten:
        dataset.update({"id": "id + 1"})
    target_version = dataset.version
    dataset.insert(rows, mode="overwrite")
    dataset.checkout_version(1).restore()
    native_table.set_ttl("at", 86_400)
    dataset.checkout_version(target_version).restore()
    assert native_table.describe().ttl_column == "at"


def test_rollback_to_a_column_of_another_branch_ends_time_to_live(database, table):
    native_table = database.create_table(table.name, [{"id": 1}])
    dataset = table.open_lance()
    dataset.add_columns({"at": "id + 3600"})
    target_version = dataset.version
    dataset.checkout_version(1).restore()
    table.open_lance().add_columns({"at": f"id + {int(time.time())}"})
    native_table.set_ttl("at", 86_400)
    table.open_lance(target_version).restore()
    description = native_table.describe()
    assert (description.ttl_column, description.row_count) == (None, 1)


def test_unknown_extension_type_is_not_interpreted(database, table):
    vectors = pa.array([[1, 2]], pa.list_(pa.float32(), 2))
    columns = {"count": pa.array([1]), "point": vectors, "pair": pa.array([{"left": 1}])}
    columns = {
        name: pa.ExtensionArray.from_storage(pa.opaque(array.type, name, "vendor"), array)
        for name, array in columns.items()
    }
    native_table = database.create_table(table.name, pa.table({"id": [1], **columns}), "id")
    for call in [
        lambda: native_table.delete(where="count = 1"),
        lambda: native_table.delete(where="id = count"),
        lambda: native_table.delete(where="pair.left = 1"),
        lambda: native_table.set_ttl("count", 1),
        lambda: native_table.increment([{"id": 1, "count": 1}]),
        lambda: native_table.search([1, 2], column="point"),
    ]:
        with pytest.raises(pennon.PennonError, match=r"arrow\.opaque"):
            call()
    native_table.delete(where="count IS NULL")
    assert native_table.describe().row_count == 1


def test_invalid_time_to_live_is_refused(cluster, database, table):
    native_table = database.create_table(table.name, [{"id": 1, "text": "a"}])
    for column, ttl_s in [("text", 1), ("missing", 1), ("id", -1), ("id", None), (None, 1)]:
        with pytest.raises((pennon.InvalidInputError, pennon.NotFoundError)):
            native_table.set_ttl(column, ttl_s)
    with pytest.raises(ApiError, match="needs a timestamp"):
        table.post("set_ttl", {"column": "text", "ttl_s": 1})
    reader = cluster.api.create_key(table.name, [], "read")
    with pytest.raises(pennon.PermissionDeniedError):
        pennon.connect(cluster.url, reader.api_key).open_table(table.name).set_ttl("id", 1)
    assert native_table.describe().ttl_column is None


def test_expiry_spares_refreshed_rows_survives_the_primary_and_can_be_ended(private_cluster):
    nodes = private_cluster.get_nodes("cache")
    database = pennon.connect([node["url"] for node in nodes], private_cluster.api_key)
    times = [time.time() + 60, *[time.time()] * 120_000]
    rows = pa.table({"id": range(len(times)), "seen_at": times})
    table, is_stopped = database.create_table("sessions", rows, "id"), False
    table.set_ttl("seen_at", 15)

    def refresh_row():
        while not is_stopped:
            assert table.update([{"id": 0, "seen_at": time.time()}]).row_ids == [0]

    with ThreadPoolExecutor(1) as executor:
        refresher = executor.submit(refresh_row)
        try:
            primary = next(node for node in nodes if node["url"] == table.describe().url)
            stop_node(primary, signal.SIGKILL)
            wait_until(lambda: table.describe().row_count == 1, "the rows expire")
        finally:
            is_stopped = True
    refresher.result()
    table.set_ttl(None)
    table.append([{"id": 1, "seen_at": 0}])
    control_table = database.create_table("control", [{"seen_at": time.time()}])
    control_table.set_ttl("seen_at", 3)
    wait_until(lambda: control_table.describe().row_count == 0, "another table's row expires")
    assert table.describe().row_count == 2
