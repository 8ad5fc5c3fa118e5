"""Three commits still put a null into a non-nullable column, as in `rebased_append_has_null_in_required_column`.
Each is acknowledged.
- renamed: a fragment is written; its nullable column then takes the name of a dropped non-nullable one and
  becomes required. Scans and fetches fail. `is_declared` in translate/null_values.rs matches the file's
  fields by name, and so finds the dropped column.
- project: a Project with a non-nullable field is prepared, and committed with the latest `read_version` after
  an append of a null. Scans and fetches fail. Only new files are checked, not a tightened schema.
- deleted: a DataReplacement has its null in a deleted row, which `check_column` skips. Lance decodes deleted
  rows (it refuses `nullable=False` for that reason), so `add_columns` fails on the table from then on.

Promises: V1, W4, R3; docs/lance.md (refused if "a new data file has a null in a non-nullable field").
With --control no file has a null.
"""

import lance
import pyarrow as pa
from lance.fragment import write_fragments
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset

Operation = lance.LanceOperation
SCHEMA = pa.schema([("id", pa.int64(), False), ("new", pa.int64()), ("old", pa.int64(), False)])
VALUE = 1 if IS_CONTROL else None


def build_rows(keys, values):
    return pa.table({"id": keys, "new": values, "old": keys}, SCHEMA)


def prepare_renamed(dataset):
    fragments = write_fragments(build_rows([3], [VALUE]), dataset)
    dataset.drop_columns(["old"])
    dataset.alter_columns({"path": "new", "name": "old", "nullable": False})
    return Operation.Append(fragments)


def prepare_project(dataset):
    dataset.alter_columns({"path": "new", "nullable": False})
    operation = Operation.Project(dataset.lance_schema)
    dataset.alter_columns({"path": "new", "nullable": True})
    dataset.insert(build_rows([3], [VALUE]))
    return operation


def prepare_deleted(dataset):
    (fragment,) = write_fragments(build_rows([1, 2], [1, VALUE]), dataset)
    dataset.delete("id = 2")
    dataset.alter_columns({"path": "new", "nullable": False})
    return Operation.DataReplacement([Operation.DataReplacementGroup(0, fragment.files[0])])


def use_table(table, name):
    table.get(keys=[1, 2, 3])
    dataset = open_dataset(cluster, name)
    dataset.to_table()
    dataset.add_columns({"extra": f"{dataset.schema.names[1]} + 1"})


failures = {}
with Cluster(*SMALL_CLUSTER) as cluster:
    for prepare in [prepare_renamed, prepare_project, prepare_deleted]:
        name = prepare.__name__.removeprefix("prepare_")
        table = cluster.connect().create_table(name, build_rows([1, 2], [1, 1]), primary_key="id")
        dataset = open_dataset(cluster, name)
        operation = prepare(dataset)
        result = attempt(lambda: table.commit(lance.Transaction(dataset.version, operation)))[0]
        print(f"{name}: table.commit: {format_result(result)}")
        if error := attempt(lambda: use_table(table, name))[0]:
            failures[name] = format_result(error)[:160]
finish(not failures, "each table stays usable, whether or not the commit lands", failures)
