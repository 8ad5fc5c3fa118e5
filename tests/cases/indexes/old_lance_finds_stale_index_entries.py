"""A plain Lance table is registered and indexed. Rows are edited or deleted, and the index is optimized
or the table compacted, by pylance 10, 14 or 15. pylance 10 and 14 then find a row by its old value, or
too few neighbors, and some merges keep the old value for every reader.

A reader must answer correctly or fail. In the control, the tables opt out of stable row ids.
"""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, finish
from support.lance_clients import Bucket, install_pylance, keep_row_addresses

CURRENT_VERSION = lance.__version__
COLUMNS = {"INVERTED": "text", "BITMAP": "text", "LABEL_LIST": "labels", "IVF_FLAT": "vector"}
# The writer, the index type, the steps, and whether the writer and pylance 14 must succeed.
HISTORIES = [
    ("14.0.3", "INVERTED", "upsert add_segment merge", False),
    ("14.0.3", "BITMAP", "upsert add_segment", False),
    ("14.0.3", "BITMAP", "upsert merge append add_segment", True),
    ("14.0.3", "IVF_FLAT", "upsert add_segment compact", True),
    ("14.0.3", "IVF_FLAT", "delete compact append merge", True),
    ("10.0.0", "LABEL_LIST", "upsert merge", False),
    ("10.0.0", "IVF_FLAT", "delete compact append merge", False),
    ("10.0.0", "IVF_FLAT", "append merge delete compact", True),
    (CURRENT_VERSION, "INVERTED", "upsert add_segment", False),
    (CURRENT_VERSION, "INVERTED", "upsert add_segment merge", True),
    (CURRENT_VERSION, "IVF_FLAT", "upsert add_segment", True),
    (CURRENT_VERSION, "IVF_FLAT", "delete compact", True),
]
# The reasons for which an old release may fail: the refusal, the reader flag and the fragment guard.
REFUSALS = ["Use Lance 15", "cannot be read by this version", "DataFragment.row_id_sequence"]


def make_rows(keys, revision=0):
    words = [f"r{revision}k{key}" for key in keys]
    vectors = pa.array([[key + 1000 * revision, 0] for key in keys], pa.list_(pa.float32(), 2))
    return pa.table(
        {"id": keys, "text": words, "labels": [[it] for it in words], "vector": vectors}
    )


def write_history(dataset, index_type, steps):
    if index_type == "IVF_FLAT":
        dataset.create_index("vector", index_type, num_partitions=1)
    else:
        dataset.create_scalar_index(COLUMNS[index_type], index_type)
    operations = {
        "upsert": lambda: (
            dataset.merge_insert("id").when_matched_update_all().execute(make_rows([0, 1, 2], 1))
        ),
        "delete": lambda: dataset.delete("id < 3"),
        "append": lambda: dataset.insert(make_rows([700])),
        "add_segment": lambda: dataset.optimize.optimize_indices(num_indices_to_merge=0),
        "merge": lambda: dataset.optimize.optimize_indices(num_indices_to_merge=9),
        "compact": dataset.optimize.compact_files,
    }
    for step in steps.split():
        operations[step]()
    return is_index_correct(dataset, index_type, steps)


def is_index_correct(dataset, index_type, _steps):
    """Each history has edited or deleted the rows 0 to 2."""
    query = {
        "INVERTED": {"full_text_query": "r0k0 r0k3"},
        "BITMAP": {"filter": "text IN ('r0k0', 'r0k3')"},
        "LABEL_LIST": {"filter": "array_has_any(labels, ['r0k0', 'r0k3'])"},
        "IVF_FLAT": {"nearest": {"column": "vector", "q": [0, 0], "k": 1}},
    }[index_type]
    return dataset.to_table(**query)["id"].to_pylist() == [3]


def run_client(properties, action, numbers):
    """Prints, for each history, whether the answer is correct, or the error."""
    import lance_namespace

    def run_action(number):
        try:
            namespace = lance_namespace.connect("rest", properties)
            dataset = lance.dataset(namespace_client=namespace, table_id=[f"t{number}"])
            return globals()[action](dataset, *HISTORIES[number][1:3])
        except Exception as error:
            return str(error)

    print(json.dumps(list(map(run_action, numbers))))


if "--client" in sys.argv:
    sys.exit(run_client(*json.loads(sys.argv[-1])))

with (
    install_pylance("10.0.0") as environment_10,
    install_pylance("14.0.3") as environment_14,
    Cluster(*SMALL_CLUSTER) as cluster,
):
    environments = {"10.0.0": environment_10, "14.0.3": environment_14, CURRENT_VERSION: None}
    bucket, rows, faults = Bucket(cluster), make_rows(range(400)), []
    for number in range(len(HISTORIES)):
        options = {"max_rows_per_file": 100, "data_storage_version": "2.1"}
        bucket.write_dataset(
            keep_row_addresses(rows) if IS_CONTROL else rows, f"t{number}", **options
        )
        cluster.connect().register_table(f"t{number}", bucket.format_uri(f"t{number}"))

    def check_release(version, action):
        is_writer = action == "write_history"
        numbers = [i for i, it in enumerate(HISTORIES) if not is_writer or it[0] == version]
        properties = {"uri": cluster.url, "header.x-api-key": cluster.key}
        command = [sys.executable, __file__, "--client", json.dumps([properties, action, numbers])]
        output = subprocess.check_output(command, env=environments[version])
        for number, result in zip(numbers, json.loads(output), strict=True):
            may_fail = version != CURRENT_VERSION and (
                not HISTORIES[number][3] or (version == "10.0.0" and not is_writer)
            )
            if result is not True and not (may_fail and any(it in str(result) for it in REFUSALS)):
                faults.append((version, action, *HISTORIES[number], result))

    for action in ["write_history", "is_index_correct"]:
        with ThreadPoolExecutor() as executor:
            list(executor.map(check_release, environments, [action] * len(environments)))
finish(not faults, "no wrong answer", faults)
