"""Records what clients send and receive while nodes and zones fail, and checks every reply.

    PENNON_BINARY=target/release/pennon PYTHONPATH=tests/cases python tests/promises/check.py

Six cache nodes and the voters run in three zones, with a proxy on every link. After the load, the
leader and every cache lose their disks, and an audit reads the tables, also after a restore from
the archive. The model must then also detect each of several corruptions of the record.

The seed fixes the faults and each client's choices, but not the timing. The exit status is 0 if
nothing was violated.
"""

import argparse
import bisect
import itertools
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import lance
import pyarrow as pa
import pyarrow.compute as pc
from corruptions import CORRUPTIONS
from erasure import search_directories
from faults import ZONE_COUNT, FaultInjector
from model import TableModel
from records import (
    ROWS_PER_REGISTERED_FRAGMENT,
    SCHEMA,
    TABLES,
    Fault,
    Listing,
    Recorder,
    Violation,
    Write,
    encode_row,
    load_records,
)
from support.network import SPAWN, NetworkCluster, require_condition
from workload import REPEAT_TIMEOUT_S, Client, list_steps, run_clients

CLIENT_PROCESS_COUNT = 3
AUDITED_VERSION_COUNT = 10
CATALOG_CONFIG = {"replication_delay_s": 8, "cleanup_interval_ms": 2000}
CACHE_CONFIG = {
    "memory_bytes": 256 << 20,
    "disk_bytes": 192 << 20,
    "max_idle_table_count": 4,
    "rpc_threads": 2,
    "search_threads": 1,
}


def create_tables(api):
    """Returns the initial rows of each table."""
    database, initial_rows = api.connect(), {}
    for name, spec in TABLES.items():
        rows = [encode_row(name, spec.build_initial_row(key)) for key in spec.initial_keys]
        initial_rows[name] = rows = pa.Table.from_pylist(rows, SCHEMA)
        if spec.kind == "registered":
            lance.write_dataset(
                rows,
                f"s3://pennon/imports/{name}",
                storage_options=api.get_store_options(),
                max_rows_per_file=ROWS_PER_REGISTERED_FRAGMENT,
            )
            database.register_table(name, f"imports/{name}", primary_key="id")
        else:
            database.create_table(name, rows, primary_key="id")
    for name in ("indexed", "purged_1"):
        database.open_table(name).create_index("vector", "IVF_FLAT", num_partitions=2)
    return initial_rows


def list_versions(table):
    versions = []
    while page := table.list_versions(1000, versions[-1].version if versions else None):
        versions += page
    return versions


def audit_table(client, spec, initial_rows, known_ids, is_after_restore):
    """Reads the head, a sample of versions, and each delete whose rows are not in `known_ids`."""
    table = client.open_table(spec.name)
    head = require_condition(lambda: client.open_snapshot(spec), "the head is readable")
    infos = list_versions(table)
    client.recorder.append_record(Listing(spec.name, infos, is_after_restore))
    sample_size = 2 if spec.kind == "idle" else AUDITED_VERSION_COUNT
    versions = {head.version, *(info.version for info in random.choices(infos, k=sample_size))}
    for info in [] if is_after_restore else infos:
        if info.operation == "delete" and info.transaction_id not in known_ids:
            versions.add(info.version)
    for version in versions:
        require_condition(
            lambda version=version: (
                not client.read_rows(
                    spec, "get", spec.edited_keys, table.snapshot(version)
                ).error_kind
            ),
            f"version {version} of {spec.name} is readable",
        )
    client.read_rows(spec, "scan", spec.edited_keys, head)
    is_unedited = ~pc.field("id").isin(spec.edited_keys)
    rows = require_condition(
        lambda: [head.to_lance().to_table(SCHEMA.names)], f"{spec.name} is scanned"
    )[0]
    rows, expected_rows = (it.filter(is_unedited).sort_by("id") for it in (rows, initial_rows))
    if rows.columns != expected_rows.columns:
        message = f"{spec.name}: the rows that no client wrote have changed"
        client.recorder.append_record(Violation("wrong-answer", message))


def audit_tables(cluster, recorder, directory, initial_rows, is_after_restore):
    known_ids = {
        write.transaction_id
        for write in load_records(directory)
        if isinstance(write, Write) and (write.operation != "delete_where" or write.base_version)
    }
    client = Client(cluster.api, [], recorder, "audit", 0)

    def audit_one_table(spec):
        audit_table(client, spec, initial_rows[spec.name], known_ids, is_after_restore)

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(audit_one_table, TABLES.values()))


@contextmanager
def run_indexer(cluster):
    variables = {"PENNON_URL": ",".join(cluster.api.urls), "PENNON_API_KEY": cluster.api.api_key}
    command = [cluster.binary, "indexer", "--python", sys.executable, "--index-workers", "1"]
    with (
        (cluster.directory / "indexer.log").open("wb") as log,
        subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log) as indexer,
    ):
        try:
            yield
        finally:
            indexer.terminate()


def run_load(cluster, recorder, directory, options):
    node_ids, is_stopped = [node.id for node in cluster.caches], SPAWN.Event()
    step_count = len(list_steps(node_ids))
    with ExitStack() as stack:
        processes = []
        for first_index in range(CLIENT_PROCESS_COUNT):
            indexes = range(first_index, step_count, CLIENT_PROCESS_COUNT)
            arguments = (cluster.api, node_ids, directory, options.seed, indexes, is_stopped)
            processes.append(SPAWN.Process(target=run_clients, args=arguments))
            processes[-1].start()
            stack.callback(processes[-1].kill)
        time.sleep(15)  # The clients connect, and the large table is split.
        print(cluster.run_command("placement", "sharded"), flush=True)
        injector = FaultInjector(cluster, recorder, options.seed, options.next_binary)
        injector.run_faults(options.duration_s, re.compile(options.faults).search)
        is_stopped.set()
        for process in processes:
            process.join(REPEAT_TIMEOUT_S + 30)
        injector.restart_exited_nodes()


def expire_all_rows(cluster, recorder):
    client, spec = Client(cluster.api, [], recorder, "expiry", 0), TABLES["expiring"]
    client.set_ttl(spec, 1)

    def has_expired():
        read = client.read_rows(spec, "get", spec.edited_keys)
        return not read.error_kind and not any("accessed_at" in row for row in read.rows)

    require_condition(has_expired, "every row with a time has expired")


def search_disks(cluster, recorder):
    """A node that was down in the last purge must have erased by itself."""
    client = Client(cluster.api, [], recorder, "disks", 0)
    directories = [node.config["data_dir"] for node in cluster.voters + cluster.caches]
    for spec in (spec for spec in TABLES.values() if spec.kind == "purged"):
        client.record_text_search(spec, lambda: search_directories(directories), is_of_bucket=False)


def purge_without_faults(cluster, recorder):
    """A purge beside a fault may miss a node. Its repeat must succeed, and erase late uploads."""
    client = Client(cluster.api, [], recorder, "purge", 0)
    for spec in (spec for spec in TABLES.values() if spec.kind == "purged"):
        require_condition(
            lambda spec=spec: client.run_purge_step(spec).version, f"{spec.name} is purged", 300
        )


def record_run(options, directory):
    directory.mkdir(parents=True)
    recorder = Recorder(directory)
    cluster = NetworkCluster(
        directory.parent / "cluster", options.voters, CATALOG_CONFIG, CACHE_CONFIG, cache_count=6
    )
    for nodes in (cluster.voters, cluster.caches):
        for index, node in enumerate(nodes):
            node.config["zone"] = f"zone-{index % ZONE_COUNT}"
    with cluster:
        try:
            initial_rows = create_tables(cluster.api)
            with run_indexer(cluster):
                run_load(cluster, recorder, directory, options)
                expire_all_rows(cluster, recorder)
                search_disks(cluster, recorder)
                purge_without_faults(cluster, recorder)
            print("wiping the leader and every cache", flush=True)
            leader = cluster.get_leader()
            cluster.kill(leader)
            cluster.wipe(leader)
            cluster.start(leader)
            cluster.wipe_caches()
            audit_tables(cluster, recorder, directory, initial_rows, is_after_restore=False)
            print("restoring from the archive", flush=True)
            cluster.run_command("archive")
            cluster.restore_from_archive()
            audit_tables(cluster, recorder, directory, initial_rows, is_after_restore=True)
        except Exception:
            recorder.append_record(Violation("no-recovery", traceback.format_exc()))
    for path in cluster.directory.glob("*.log"):
        for line in re.findall(r".*panicked.*", path.read_text(errors="replace"))[:3]:
            recorder.append_record(Violation("panic", f"{path.name}: {line}"))


def print_commit_stalls(records):
    """The longest time in each fault without an acknowledged write. It has no verdict."""
    times = sorted(it.ended_at for it in records if isinstance(it, Write) and it.version)
    stalls = defaultdict(list)
    for fault in records:
        if isinstance(fault, Fault) and fault.name not in ("isolation", "planned_restarts"):
            start, end = (bisect.bisect(times, it) for it in (fault.started_at, fault.ended_at))
            pairs = itertools.pairwise(times[max(start - 1, 0) : end + 1])
            stalls[fault.name].append(round(max((b - a for a, b in pairs), default=0), 1))
    print(f"{sum(map(len, stalls.values()))} faults, with commit stalls in s: {dict(stalls)}")


def check_run(directory):
    """Prints the result, and returns the number of violations."""
    records, counts = load_records(directory), Counter()
    violations = [(it.kind, it.message) for it in records if isinstance(it, Violation)]
    faults, table_records = [it for it in records if isinstance(it, Fault)], defaultdict(list)
    for record in records:
        table_records[getattr(record, "table_name", None)].append(record)
    models = {}
    for name, spec in TABLES.items():
        if not any(isinstance(record, Listing) for record in table_records[name]):
            violations.append(("no-audit", name))
            continue
        models[name] = TableModel(spec, table_records[name] + faults).check_records()
        violations += models[name].violations
        counts += models[name].counts
    for corrupt_records, (name, kind) in CORRUPTIONS.items():
        if name in models:
            corrupt_records(corrupted := table_records[name] + faults)
            model = TableModel(TABLES[name], corrupted).check_records()
            before, after = (
                sum(found == kind for found, _ in it.violations) for it in (models[name], model)
            )
            counts["detected corruptions"] += after > before
            if after <= before:
                violations.append(("undetected-corruption", corrupt_records.__name__))
    violation_counts = Counter()
    for kind, message in violations:
        violation_counts[kind] += 1
        if violation_counts[kind] <= 4:
            print(f"VIOLATION {kind}: {message}")
    print_commit_stalls(records)
    print(*(f"{name}: {count}" for name, count in sorted(counts.items())), sep="\n")
    print(f"violations: {dict(violation_counts) or 'none'}")
    return len(violations)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=float, default=300, help="of the load and the faults")
    parser.add_argument("--voters", type=int, default=3, choices=[3, 5])
    parser.add_argument("--faults", default="", help="a regular expression of fault names")
    parser.add_argument("--next-binary", help="the release that the rolling restart installs")
    parser.add_argument("--directory", type=Path, help="keeps the record and the logs")
    parser.add_argument("--check-only", action="store_true", help="checks that record again")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="pennon-") as temporary_directory:
        directory = (options.directory or Path(temporary_directory)) / "records"
        if not options.check_only:
            record_run(options, directory)
        sys.exit(1 if check_run(directory) else 0)


if __name__ == "__main__":
    main()
