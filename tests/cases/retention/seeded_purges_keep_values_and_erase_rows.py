# load: heavy
"""Reads every row's full value at pinned versions, natively, by REST and through Lance, beside purges.

Three tables share their shared objects and archive objects. Two are purged in each round, under one of
`FAULT_NAMES`, and the third keeps every version. Each key, text and vector starts with a unique marker.

A read must return exactly its version's rows, or fail. Once a purge has returned, no object, no file of a
node and no fetch may have a marker that was deleted or overwritten before the call. A purge may fail only
with a retryable error, and without the fault it must succeed and the retained versions must be readable.

The seed fixes the order of the faults and each client's choices, but not the timing. With --control there
is no fault.
"""

import argparse
import itertools
import random
import re
import signal
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np
import pyarrow as pa
from support.harness import MIB, attempt, finish, format_result, wait_until
from support.lance_clients import connect_s3
from support.network import require_condition, start_cluster
from support.purges import iter_file_contents

import pennon

FAULT_NAMES = ["slow_store", "catalog_cut", "node_cut", "leader_cut", "node_pause", "restore"]
DIMENSION, INITIAL_ROW_COUNT, TRANSACTION_LIFETIME_S = 768, 120, 10
SCHEMA = pa.schema(
    {"id": pa.string(), "text": pa.string(), "vector": pa.list_(pa.float32(), DIMENSION)}
)
MAX_SCANNED_FRAGMENT_COUNT = 4
MARKER_PATTERN = re.compile(rb"<\w+:\d{7}>")
CATALOG_CONFIG = {
    "transaction_lifetime_s": TRANSACTION_LIFETIME_S,
    "ownership_lease_ms": 2000,
    "archive_interval_ms": 1000,
    "cleanup_interval_ms": 1000,
}
CACHE_CONFIG = {"disk_bytes": 192 * MIB, "rpc_threads": 2}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--round-count", type=int, default=len(FAULT_NAMES))
parser.add_argument("--faults", nargs="+", default=FAULT_NAMES, choices=FAULT_NAMES)
parser.add_argument("--control", action="store_true")
options = parser.parse_args()
violations, counts, counts_lock = {}, Counter(), threading.Lock()


def increment_count(name, amount=1):
    with counts_lock:
        counts[name] += amount


def report_violation(kind, message):
    increment_count(f"violations: {kind}")
    violations.setdefault(kind, message)


def build_vector(marker, generator):
    """The marker, and then printable bytes, which are finite floats. Some vectors are all zeros."""
    if generator.random() < 0.1:
        return bytes(4 * DIMENSION)
    padding = np.frombuffer(generator.randbytes(4 * DIMENSION - len(marker)), np.uint8) % 26 + 65
    return marker.encode() + padding.tobytes()


class TableModel:
    """A table with one writer. `states` maps each acknowledged version to `{key: (text, vector)}`."""

    def __init__(self, name):
        self.name, self.generator = name, random.Random(f"{options.seed} {name}")
        self.markers = (f"<{name}:{index:07}>" for index in itertools.count())
        self.states, self.head_version, self.table, self.table_id = {}, 1, None, None
        self.written_markers, self.obsolete_markers = set(), frozenset()
        # Those of the last purge that has returned.
        self.erased_markers, self.first_retained_version = frozenset(), 1

    def build_rows(self, keys):
        return {
            key: (next(self.markers), build_vector(next(self.markers), self.generator))
            for key in keys
        }

    def create_table(self, name):
        rows = self.build_rows(list(itertools.islice(self.markers, INITIAL_ROW_COUNT)))
        cluster.api.connect().create_table(name, encode_rows(rows), primary_key="id")
        self.record_state(1, rows)

    def open_table(self):
        self.table = cluster.api.connect(read_timeout_s=5).open_table(self.name)
        self.table_id = self.table.describe().table_id

    def record_state(self, version, state):
        self.states[version], self.head_version = state, version
        live_markers = collect_markers(state)
        self.written_markers |= live_markers
        self.obsolete_markers = frozenset(self.written_markers - live_markers)

    def write_rows(self, operation, row_count):
        state = self.states[self.head_version]
        keys = self.generator.sample(sorted(state), min(row_count, len(state) // 2))
        if operation == "insert":
            keys = list(itertools.islice(self.markers, row_count))
        rows = self.build_rows(keys)
        write, new_state = partial(self.table.upsert, encode_rows(rows)), state | rows
        if operation == "update_text":
            write = partial(self.table.update, encode_rows(rows).select(["id", "text"]))
            new_state = state | {key: (rows[key][0], state[key][1]) for key in keys}
        elif operation.startswith("delete"):
            selector = (
                {"where": f"id IN {(*keys, '')}"} if "filter" in operation else {"keys": keys}
            )
            write = partial(self.table.delete, **selector)
            new_state = {key: value for key, value in state.items() if key not in rows}

        def commit_write():
            try:
                return write()
            except pennon.OutcomeUnknownError:
                # Afterwards that attempt cannot land. Every operation is idempotent.
                time.sleep(2 * TRANSACTION_LIFETIME_S)
                raise

        result = require_condition(commit_write, f"a write to {self.name} lands", 300)
        self.record_state(result.version, new_state)
        increment_count("writes")

    def write_random_rows(self):
        operations = ["insert", "upsert", "update_text"]
        if len(self.states[self.head_version]) > INITIAL_ROW_COUNT:
            operations += ["delete", "delete_by_filter"]
        self.write_rows(self.generator.choice(operations), self.generator.choice([1, 2, 10]))

    def check_rows(self, source, version, rows):
        values = zip(rows["text"].to_pylist(), decode_vectors(rows), strict=True)
        actual = dict(zip(rows["id"].to_pylist(), values, strict=True))
        expected = self.states[version]
        if actual != expected or rows.num_rows != len(expected):
            keys = sorted(key for key in actual | expected if actual.get(key) != expected.get(key))
            values = [repr(it.get(key))[:80] for key in keys[:1] for it in (actual, expected)]
            message = f"{source} of {self.name} at {version}: {len(keys)} rows differ, {values}"
            report_violation("wrong value", message)
        increment_count(f"rows compared: {source}", rows.num_rows)
        return actual

    def fetch_rows(self, version, node=None):
        """Also asks for deleted keys, and for the keys of later versions."""
        keys = sorted(self.states[1] | self.states[version] | self.states[self.head_version])
        erased_markers = self.erased_markers
        if node:
            body = {"keys": keys, "version": version}
            reply = cluster.api.send(f"{self.name}/take", body, node.url, 5, table_id=self.table_id)
            rows = pa.ipc.open_stream(reply.content).read_all()
        else:
            rows = self.table.snapshot(version).get(keys=keys)
        actual = self.check_rows("REST take" if node else "native get", version, rows)
        if markers := collect_markers(actual) & erased_markers:
            message = f"node {node and node.id} returns {min(markers)} at version {version}"
            report_violation("erased value is served", message)
        return True

    def open_dataset(self, version, node):
        dataset = cluster.api.open_lance(self.name, version, node.url)
        self.scan_dataset(dataset)
        return dataset

    def scan_dataset(self, dataset):
        self.check_rows("Lance scan", dataset.version, dataset.to_table(SCHEMA.names))

    def scan_purged_dataset(self, dataset):
        """A whole scan fails at any deleted file, or at the zeros of a string, so it would hide others."""
        expected_vectors = Counter(vector for _, vector in self.states[dataset.version].values())
        for fragment in dataset.get_fragments()[-MAX_SCANNED_FRAGMENT_COUNT:]:
            rows, _ = attempt(partial(fragment.to_table, columns=["vector"]))
            increment_count("fragment scans after a purge")
            if isinstance(rows, pa.Table) and Counter(decode_vectors(rows)) - expected_vectors:
                message = f"fragment {fragment.fragment_id} of {self.name}: {rows['vector'][0][0]}"
                report_violation("wrong value", message)
        attempt(partial(self.scan_dataset, dataset))

    def run_purge(self):
        obsolete_markers = self.obsolete_markers
        report, _ = attempt(self.table.purge)
        increment_count(f"purges: {type(report).__name__}")
        if isinstance(report, Exception):
            if not getattr(report, "retryable", False):
                report_violation("purge is refused", format_result(report))
            return False
        self.erased_markers = obsolete_markers
        self.first_retained_version = report.first_retained_version
        increment_count("purges with down_node_ids", bool(report.down_node_ids))
        return True


def encode_rows(rows):
    texts, vectors = zip(*rows.values(), strict=True)
    floats = np.frombuffer(b"".join(vectors), np.float32)
    columns = [list(rows), list(texts), pa.FixedSizeListArray.from_arrays(floats, DIMENSION)]
    return pa.table(columns, schema=SCHEMA)


def decode_vectors(rows):
    return [np.array(vector, np.float32).tobytes() for vector in rows["vector"].to_numpy()]


def collect_markers(state):
    values = (key.encode() + text.encode() + vector[:32] for key, (text, vector) in state.items())
    return set(MARKER_PATTERN.findall(b"".join(values)))


def find_stored_markers():
    """Maps each marker in the bucket or in a node's directory to an object or a file that has it."""

    def read_object(key):
        with suppress(s3_client.exceptions.NoSuchKey):
            return key, s3_client.get_object(Bucket="pennon", Key=key)["Body"].read()
        return key, b""

    nodes = cluster.voters + cluster.caches
    files = (it for node in nodes for it in iter_file_contents(node.config["data_dir"]))
    with ThreadPoolExecutor(16) as pool:
        sources = itertools.chain(pool.map(read_object, cluster.api.list_objects("")), files)
        return {marker: name for name, data in sources for marker in MARKER_PATTERN.findall(data)}


def check_erasure():
    source_names = find_stored_markers()
    assert collect_markers(retained_model.states[1]) & set(source_names), "no marker is searchable"
    for model in purged_models:
        increment_count("erased markers searched", len(model.erased_markers))
        for marker in model.erased_markers & set(source_names):
            report_violation("erased value is stored", f"{source_names[marker]} has {marker}")


def audit_table(model, versions):
    for version in (it for it in versions if it >= model.first_retained_version):
        node = generator.choice(cluster.caches)
        for read in [model.fetch_rows, partial(model.open_dataset, node=node)]:
            description = f"version {version} of {model.name} is readable"
            result, _ = attempt(partial(require_condition, partial(read, version), description))
            if isinstance(result, Exception):
                report_violation("retained version is lost", format_result(result))
                return


def read_random_version(reader_generator, lance_models):
    model, node = reader_generator.choice(models), reader_generator.choice(cluster.caches)
    version = reader_generator.choice(list(model.states)[-reader_generator.choice([3, 30, 300]) :])
    reads = [partial(model.fetch_rows, version), partial(model.fetch_rows, version, node)]
    # A Lance client has no failover, so its request would last as long as the fault.
    if model in lance_models and node is not faulty_node:
        reads.append(partial(model.open_dataset, version, node))
    result, _ = attempt(reader_generator.choice(reads))
    increment_count("reads that failed", isinstance(result, Exception))


@contextmanager
def run_clients(steps):
    """Repeats each of `steps` in its own thread."""

    def repeat_step(step):
        while not is_stopped.wait(0.1):
            step()

    is_stopped = threading.Event()
    with ThreadPoolExecutor(len(steps)) as pool:
        futures = [pool.submit(repeat_step, step) for step in steps]
        try:
            yield
        finally:
            is_stopped.set()
    for future in futures:
        future.result()


@contextmanager
def inject_fault(fault_name):
    other_nodes = [node for node in cluster.voters + cluster.caches if node is not faulty_node]
    if fault_name == "slow_store":
        cluster.set_store_behavior(latency_ms=[5, 150])
        cluster.cut([cluster.store], [faulty_node], state=200, is_one_way=True)
    elif fault_name == "catalog_cut":
        cluster.cut([faulty_node], cluster.voters)
    elif fault_name in ("node_cut", "leader_cut"):
        cluster.cut([faulty_node], other_nodes)
    elif fault_name == "node_pause":
        cluster.send_signal(signal.SIGSTOP, faulty_node)
    try:
        yield
    finally:
        cluster.send_signal(signal.SIGCONT, faulty_node)
        cluster.heal()
        cluster.set_store_behavior()


def restore_catalog():
    require_condition(lambda: [cluster.run_command("archive")], "the catalog is archived")
    cluster.restore_from_archive()
    for model in models:
        require_condition(lambda model=model: [model.open_table()], f"{model.name} opens")


def purge_tables(selected_models):
    """Returns the models whose purge has failed."""
    with ThreadPoolExecutor() as pool:
        results = list(pool.map(TableModel.run_purge, selected_models))
    return [it for it, is_purged in zip(selected_models, results, strict=True) if not is_purged]


def run_round(fault_name):
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda model: model.write_rows("upsert", 60), models))
    if fault_name == "restore":
        restore_catalog()
    # These datasets cache the footers of files that the purge will erase.
    old_versions = {model: model.head_version for model in purged_models}
    gateway_node = faulty_node if faulty_node.role == "cache" else cluster.caches[0]
    datasets = {
        model: require_condition(partial(model.open_dataset, version, gateway_node), "Lance scans")
        for model, version in old_versions.items()
    }
    lance_models = models
    if fault_name == "catalog_cut":
        # Their next scans then read from the store.
        cluster.wipe_caches()
        lance_models = [retained_model]
    for model, version in old_versions.items():
        require_condition(partial(model.fetch_rows, version, gateway_node), "the node has the rows")
        model.write_rows("delete", 5)

    steps = [model.write_random_rows for model in models]
    for _ in range(2):
        steps.append(partial(read_random_version, random.Random(generator.random()), lance_models))
    with run_clients(steps):
        with inject_fault(fault_name):
            failed_models = purge_tables(purged_models)
            for model in purged_models:
                if model not in failed_models and fault_name != "node_pause":
                    attempt(partial(model.fetch_rows, old_versions[model], gateway_node))
                    model.scan_purged_dataset(datasets[model])
            cluster.set_store_behavior()
            if len(failed_models) < len(purged_models):
                check_erasure()
        repeat_purges(failed_models)
    for model in purged_models:
        model.scan_purged_dataset(datasets[model])
    for model in models:
        audit_table(model, [generator.choice(list(model.states)), model.head_version])
    # A node may have uploaded or cached a row since the end of its fault.
    check_erasure()


def repeat_purges(failed_models):
    def purge_failed_tables():
        failed_models[:] = purge_tables(failed_models)
        return not failed_models or "purge is refused" in violations

    if not wait_until(purge_failed_tables, 300):
        report_violation("purge never succeeds", [model.name for model in failed_models])


generator = random.Random(options.seed)
*purged_models, retained_model = models = [TableModel(it) for it in ["first", "second", "kept"]]
with start_cluster(catalog=CATALOG_CONFIG, cache=CACHE_CONFIG) as cluster:
    s3_client = connect_s3(cluster.api.get_store_options(), attempt_count=8)
    # The purge of a reused name also erases the files whose owner the catalog does not know.
    retained_model.create_table("second")
    cluster.api.post("second/rename", {"new_table_name": retained_model.name})
    for each_model in purged_models:
        each_model.create_table(each_model.name)
    for each_model in models:
        each_model.open_table()
    fault_names = generator.sample(options.faults, len(options.faults))
    for name in itertools.islice(itertools.cycle(fault_names), options.round_count):
        started_at = time.monotonic()
        faulty_node = generator.choice(cluster.caches)
        faulty_node = cluster.get_leader() if name == "leader_cut" else faulty_node
        run_round(None if options.control else name)
        print(f"{name} of node {faulty_node.id}: {time.monotonic() - started_at:.0f} s", flush=True)
    restore_catalog()
    cluster.wipe_caches()
    check_erasure()
    for each_model in models:
        retained = [it for it in each_model.states if it >= each_model.first_retained_version]
        sample = generator.sample(retained, min(len(retained), 6))
        audit_table(each_model, [*retained[:1], *sample, each_model.head_version])
print(*(f"{name}: {count}" for name, count in sorted(counts.items())), sep="\n")
finish(not violations, "no wrong value, and no erased value after a purge", violations)
