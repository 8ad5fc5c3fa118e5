"""The clients. Each records its requests and their replies, and judges nothing."""

import itertools
import random
import threading
import time
import traceback
from contextlib import contextmanager
from dataclasses import replace
from functools import cache

import pyarrow as pa
import requests
from erasure import BucketSearch
from records import (
    SCHEMA,
    TABLES,
    USER_COUNT,
    Purge,
    Read,
    Recorder,
    TextSearch,
    TtlChange,
    Violation,
    Write,
    build_vector,
    decode_row,
    encode_row,
)
from support.network import RestError, require_condition

import pennon

SEARCH_ROW_COUNT = 5
MAX_ADDED_COLUMN_COUNT = 5
# Less than the lifetime of a transaction id.
REPEAT_TIMEOUT_S = 90
TRANSIENT_ERROR_KINDS = {"Unavailable", "Overloaded", "OutcomeUnknown"}
REST_ROUTES = {
    "append": ("insert", {}),
    "upsert": (
        "merge_insert",
        {"on": "id", "when_matched_update_all": "true", "when_not_matched_insert_all": "true"},
    ),
    "increment": ("increment", {}),
}
OPERATION_WEIGHTS = {
    "append": 2,
    "upsert": 8,
    "update": 5,
    "increment": 6,
    "delete": 1,
    "delete_row_ids": 1,
    "delete_where": 0.6,
}


class Client:
    def __init__(self, api, node_ids, recorder, name, seed, consistency="linearizable"):
        self.api, self.recorder, self.name = api, recorder, name
        self.random = random.Random(f"{seed} {name}")
        self.urls = dict(zip(node_ids, api.urls, strict=False))
        self.consistency = "session" if consistency == "session" else "latest"
        self.database = api.connect(
            consistency=consistency,
            read_timeout_s=15,
            write_timeout_s=20,
            zone=self.random.choice([None, "zone-0", "zone-1", "zone-2"]),
        )
        self.open_table = cache(self.database.open_table)
        self.get_table_id = cache(lambda name: self.open_table(name).describe().table_id)
        self.write_ids = itertools.count(self.random.randrange(1 << 30) << 20)
        self.seen_versions, self.get_bucket_search = {}, cache(lambda: BucketSearch(api))

    @contextmanager
    def record_request(self, request):
        try:
            yield request
        except (pennon.PennonError, RestError) as error:
            request.error_kind, request.message = error.kind, str(error)[:300]
            if isinstance(request, Write):
                request.winning_version = getattr(error, "winning_version", None)
                request.is_retryable = error.retryable
        except requests.RequestException as error:
            request.error_kind, request.message = "OutcomeUnknown", str(error)[:300]
        request.ended_at = time.time()
        self.recorder.append_record(request)

    def start_request(self, request_class, spec, **fields):
        return request_class(
            table_name=spec.name, client_name=self.name, started_at=time.time(), **fields
        )

    def pick_keys(self, spec):
        keys = spec.edited_keys
        if self.random.random() < 0.4:
            keys = keys[:3] + keys[-3:]
        return self.random.sample(keys, self.random.randint(1, 5))

    def open_snapshot(self, spec, version=None):
        consistency, snapshot = "pinned" if version else self.consistency, None
        read = self.start_request(
            Read, spec, method="snapshot", consistency=consistency, version=version
        )
        with self.record_request(read):
            snapshot = self.open_table(spec.name).snapshot(version)
            read.version, read.column_names = snapshot.version, tuple(snapshot.schema.names)
            self.seen_versions.setdefault(spec.name, []).append(snapshot.version)
        return snapshot

    def read_rows(self, spec, method, selectors, snapshot=None, node_id=None, user_id=None):
        """With `node_id` it uses REST. A scan uses pylance, and selects keys."""
        read = self.start_request(
            Read,
            spec,
            method=method,
            consistency="pinned" if snapshot else "latest" if node_id else self.consistency,
            version=snapshot and snapshot.version,
            selectors=selectors,
            node_id=node_id,
            user_id=user_id,
        )
        with self.record_request(read):
            source = snapshot or self.open_table(spec.name)
            if node_id:
                body = {"keys" if method == "get" else "row_ids": selectors}
                body |= {"version": read.version, "table_id": self.get_table_id(spec.name)}
                response = self.api.send(f"{spec.name}/take", body, self.urls[node_id], 6)
                read.version = int(response.headers["x-pennon-version"])
                rows = pa.ipc.open_stream(response.content).read_all()
            elif method == "search":
                where = None if user_id is None else f"user_id = {user_id}"
                rows = source.search(selectors, SEARCH_ROW_COUNT, where=where, nprobes=1000)
            elif method == "scan":
                rows = scan_rows(snapshot, selectors)
            else:
                rows = getattr(source, method)(selectors, with_row_id=True)
            read.column_names = tuple(name for name in rows.column_names if name[0] != "_")
            read.rows = [decode_row(spec.name, row) for row in rows.to_pylist()]
        return read

    def run_read_step(self, spec):
        choice, snapshot = self.random.random(), None
        if choice < 0.5:
            versions = self.seen_versions.get(spec.name) if choice < 0.15 else None
            snapshot = self.open_snapshot(spec, versions and self.random.choice(versions))
            if not snapshot:
                return
        keys = list({*self.pick_keys(spec), *self.random.sample(spec.initial_keys, 4)})
        read = self.read_rows(spec, "get", keys, snapshot)
        choice = self.random.random()
        if choice < 0.5:
            row_ids = {row["_rowid"] for row in read.rows}
            row_ids |= {spec.initial_row_ids.get(key, 0) for key in keys}
            self.read_rows(spec, "take", list(row_ids), snapshot)
        elif choice < 0.7:
            is_filtered = spec.kind == "sharded" or self.random.random() < 0.5
            user_id = self.random.randrange(USER_COUNT) if is_filtered else None
            vector = list(build_vector(self.random.random(), 0))
            self.read_rows(spec, "search", vector, snapshot, user_id=user_id)

    def run_rest_read_step(self, spec, node_id):
        snapshot = self.open_snapshot(spec) if self.random.random() < 0.2 else None
        self.read_rows(spec, "get", self.pick_keys(spec), snapshot, node_id)

    def run_scan_step(self, spec):
        if snapshot := self.open_snapshot(spec):
            self.read_rows(spec, "scan", spec.edited_keys, snapshot)

    def build_rows(self, spec, operation, added_names):
        keys, write_id = self.pick_keys(spec), next(self.write_ids)
        if operation.startswith("delete"):
            return [{"id": key} for key in keys[:2]]
        if operation == "increment":
            return [{"id": key, "hit_count": self.random.randint(1, 9)} for key in keys]
        names = ["user_id", "accessed_at", "text", "vector", *added_names]
        if operation == "update" or self.random.random() < 0.3:
            names = self.random.sample(names, 2)
        rows = []
        for key in keys[: 1 if operation == "append" else None]:
            values = dict.fromkeys(names, write_id) | {
                "user_id": self.random.randrange(USER_COUNT),
                "accessed_at": int(time.time()) - self.random.randrange(20),
                "vector": build_vector(key, write_id),
            }
            rows.append({"id": key} | {name: values[name] for name in names})
        return rows

    def run_write_step(self, spec, node_id=None):
        weights = OPERATION_WEIGHTS
        if node_id:
            weights = dict.fromkeys(REST_ROUTES, 1)
        (operation,) = self.random.choices(list(weights), list(weights.values()))
        fields, added_names, snapshot = {"node_id": node_id}, [], None
        may_have_base = operation not in ("append", "increment") and not node_id
        # No audit can read which rows a filter has deleted in a version that a purge has given up.
        needs_base = operation == "delete_where" and spec.kind == "purged"
        needs_snapshot = needs_base or operation == "delete_row_ids"
        if needs_snapshot or (may_have_base and self.random.random() < 0.4):
            if not (snapshot := self.open_snapshot(spec)):
                return
            added_names = snapshot.schema.names[len(SCHEMA) :]
            if needs_base or self.random.random() < 0.6:
                fields["base_version"] = snapshot.version
        rows = self.build_rows(spec, operation, added_names)
        if operation == "delete_row_ids":
            read = self.read_rows(spec, "get", [row["id"] for row in rows], snapshot)
            rows = [{"id": row["id"], "_rowid": row["_rowid"]} for row in read.rows]
            fields["argument"] = snapshot.version
        if operation == "delete_where":
            self.commit_write(spec, operation, argument=self.random.randrange(USER_COUNT), **fields)
        elif rows:
            self.commit_write(spec, operation, rows=rows, **fields)

    def run_schema_step(self, spec):
        if snapshot := self.open_snapshot(spec):
            added_count = len(snapshot.schema) - len(SCHEMA)
            if added_count < MAX_ADDED_COLUMN_COUNT:
                self.commit_write(spec, "add_columns", argument=f"added_{next(self.write_ids)}")

    def run_ttl_step(self, spec):
        self.set_ttl(spec, self.random.choice([None, 15, 20, 3600]))

    def run_purge_step(self, spec):
        with self.record_request(self.start_request(Purge, spec)) as purge:
            report = self.open_table(spec.name).purge()
            purge.version, purge.down_node_ids = report.first_retained_version, report.down_node_ids

        def search_bucket():
            location = self.open_table(spec.name).describe().location
            return self.get_bucket_search().search_prefixes(["_pennon/", f"{location}/"])

        self.record_text_search(spec, search_bucket, is_of_bucket=True)
        return purge

    def record_text_search(self, spec, search, is_of_bucket):
        started_at = time.time()
        markers = require_condition(search, "the text of a live row is found")
        source_names = {it[1:]: name for it, name in markers.items() if it[0] == spec.name}
        self.recorder.append_record(TextSearch(spec.name, started_at, is_of_bucket, source_names))

    def set_ttl(self, spec, ttl_s):
        while True:
            change = self.start_request(TtlChange, spec, ttl_s=ttl_s)
            with self.record_request(change):
                self.open_table(spec.name).set_ttl(ttl_s and "accessed_at", ttl_s)
            if not change.error_kind:
                return
            time.sleep(0.5)

    def commit_write(self, spec, operation, **fields):
        """Repeats the write until its outcome is known, and sometimes once more."""
        transaction_id = self.database.create_transaction_id()
        write = self.start_request(
            Write, spec, operation=operation, transaction_id=transaction_id, **fields
        )
        self.recorder.append_record(replace(write, error_kind="OutcomeUnknown"))
        deadline = write.started_at + REPEAT_TIMEOUT_S
        while time.time() < deadline:
            with self.record_request(replace(write, started_at=time.time())) as attempt:
                self.send_write(attempt)
            if attempt.error_kind in TRANSIENT_ERROR_KINDS:
                time.sleep(0.2)
            elif self.random.random() > 0.05:
                return
            if write.node_id:
                write.node_id = self.random.choice(list(self.urls))

    def send_write(self, write):
        table = self.open_table(write.table_name)
        options = {"transaction_id": write.transaction_id}
        if write.base_version:
            options["base_version"] = write.base_version
        rows = [encode_row(write.table_name, row) for row in write.rows]
        if write.node_id:
            route, query = REST_ROUTES[write.operation]
            rows = pa.Table.from_pylist(rows, pa.schema(map(SCHEMA.field, rows[0])))
            url, route = self.urls[write.node_id], f"{write.table_name}/{route}"
            reply = self.api.send(route, rows, url, 6, **query, **options).json()
            write.version = reply["version"]
            return
        if write.operation == "add_columns":
            result = table.add_columns(pa.field(write.argument, pa.int64()), **options)
        elif write.operation == "delete":
            result = table.delete([row["id"] for row in rows], **options)
        elif write.operation == "delete_row_ids":
            result = table.delete(row_ids=[row["_rowid"] for row in rows], **options)
        elif write.operation == "delete_where":
            result = table.delete(where=f"user_id = {write.argument}", **options)
        else:
            result = getattr(table, write.operation)(rows, **options)
        write.version, write.row_ids = result.version, result.row_ids


def scan_rows(snapshot, keys):
    """A Lance error has no kind, and pylance does not fail over, so each counts as an outage."""
    try:
        where = f"id IN ({', '.join(map(str, keys))})"
        return snapshot.to_lance().to_table(filter=where, with_row_id=True)
    except pennon.PennonError:
        raise
    except Exception as error:
        raise requests.ConnectionError(str(error)) from error


def list_steps(node_ids):
    """For each client: its method, the kinds of its tables, its mean delay in s and its options."""
    busy_kinds = ["indexed", "sharded", "registered", "expiring", "purged"]
    steps = [
        (Client.run_schema_step, ["indexed", "sharded", "registered", "purged", "idle"], 3, {}),
        (Client.run_ttl_step, ["expiring"], 4, {}),
        (Client.run_scan_step, ["indexed", "registered", "expiring", "purged", "idle"], 0.4, {}),
        *[(Client.run_purge_step, ["purged"], 4, {})] * 2,
    ]
    for kind in [*busy_kinds, "idle"]:
        steps += [(Client.run_write_step, [kind], 0.12, {})] * 3
        steps += [(Client.run_read_step, [kind], 0.06, {})] * 2
    for node_id in node_ids:
        steps.append((Client.run_rest_read_step, [*busy_kinds, "idle"], 0.08, {"node_id": node_id}))
        steps.append((Client.run_write_step, [*busy_kinds, "idle"], 0.5, {"node_id": node_id}))
    return steps


def run_clients(api, node_ids, directory, seed, indexes, is_stopped):
    """Runs the steps with these `indexes`, each on its own thread and connection."""
    recorder, steps = Recorder(directory), list_steps(node_ids)
    for spec in TABLES.values():
        assert spec.edited_keys  # The first access takes a second.

    def run_client(index):
        step, kinds, delay_s, options = steps[index]
        consistency = "session" if step is Client.run_read_step and index % 3 == 0 else None
        client = Client(
            api, node_ids, recorder, f"client-{index}", seed, consistency or "linearizable"
        )
        while not is_stopped.wait(client.random.expovariate(1 / delay_s)):
            kind = client.random.choice(kinds)
            spec = client.random.choice([spec for spec in TABLES.values() if spec.kind == kind])
            step(client, spec, **options)

    def report_crash(index):
        try:
            run_client(index)
        except Exception:
            recorder.append_record(Violation("client-crash", traceback.format_exc()))

    threads = [threading.Thread(target=report_crash, args=[index]) for index in indexes]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
