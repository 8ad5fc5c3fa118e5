"""`pennon restore` loses the first commits of a declared table and of a registered one. Both are
loaded again with other values. A repack that was planned on a lost version then runs, reads the lost
files, and replaces the values. A writable directory that is registered afterwards must allow repacks.
A declared table with no surviving version must refuse them.
"""

import lance
import pyarrow as pa
import pytest
from lance.optimize import Compaction
from support.harness import attempt, finish
from support.lance_clients import build_table_options
from support.restored_indexes import restore_catalog, start_cluster

NAMES = ["declared", "registered"]


def build_options(name):
    return build_table_options(cluster, name, cluster.caches[0].url)


def write_directory(name):
    uri, options = f"s3://pennon/imports/{name}", cluster.get_storage_options()
    lance.write_dataset(pa.table({"id": [0]}), uri, storage_options=options)


def register_table(name):
    body = {"location": f"s3://pennon/imports/{name}"}
    cluster.post(f"table/{name}/register", body).raise_for_status()


def load_table(name, value):
    mode = "append" if (name, value) == ("declared", 1) else "overwrite"
    dataset = lance.write_dataset(pa.table({"id": [value]}), mode=mode, **build_options(name))
    dataset.add_columns({"copy": "id"})
    return dataset


def plan_repack(dataset):
    plan = Compaction.plan(dataset, {"scope": "repack_columns", "max_data_files_per_fragment": 1})
    assert plan.tasks
    return plan


def run_plan(dataset, plan):
    return Compaction.commit(dataset, [task.execute(dataset) for task in plan.tasks])


def reload_and_repack(name):
    dataset = load_table(name, 2)
    attempt(lambda: run_plan(dataset, plans[name]))
    return lance.dataset(**build_options(name)).to_table().to_pylist()


with start_cluster() as cluster:
    for name in ["declared", "empty"]:
        cluster.post(f"table/{name}/declare").raise_for_status()
    cluster.require_command("archive")
    write_directory("registered")
    register_table("registered")
    plans = {name: plan_repack(load_table(name, 1)) for name in NAMES}
    restore_catalog(cluster)
    actual = {name: reload_and_repack(name) for name in NAMES}
    write_directory("later")
    register_table("later")
    dataset = load_table("later", 3)
    assert run_plan(dataset, plan_repack(dataset)).files_added == 1
    lance.write_dataset(pa.table({"id": [4]}), mode="append", **build_options("empty"))
    dataset = load_table("empty", 5)
    plan = plan_repack(dataset)
    with pytest.raises(Exception, match="may repeat version numbers"):
        run_plan(dataset, plan)
expected = {name: [{"id": 2, "copy": 2}] for name in NAMES}
finish(actual == expected, expected, actual)
