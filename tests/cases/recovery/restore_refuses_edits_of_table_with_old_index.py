"""A table has an index whose metadata lists no files, as pylance 1 writes it. After `pennon restore`,
every new pylance 15 delete, update, merge_insert and index build on a new handle is refused with
"the commit has a file from before the catalog was restored ... repeat the edit", and so is each repeat.
That includes a table that is registered only after the restore.

Promises: L2, O2, B6; docs/catalog.md refuses only a transaction that was prepared before the restore.
Cause: each Lance 15 commit fills in `files` of an existing index. translate/files.rs `check_index_files`
asks the store about them as new files, and they precede the restore marker.
--control leaves the restore out.
"""

import os
import subprocess
import sys
import time

import pyarrow as pa
from support.deployment import Deployment
from support.harness import IS_CONTROL, attempt, finish
from support.lance_clients import install_pylance

EDITS = {
    "delete": lambda dataset: dataset.delete("id = 1"),
    "repeated delete": lambda dataset: dataset.delete("id = 1"),
    "update": lambda dataset: dataset.update({"count": "7"}, "id = 2"),
    "merge_insert": lambda dataset: (
        dataset.merge_insert("id")
        .when_not_matched_insert_all()
        .execute(pa.table({"id": [500], "count": [0]}))
    ),
    "index": lambda dataset: dataset.create_scalar_index("count", "BTREE"),
}
with Deployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:
    options = cluster.get_storage_options()
    os.environ.update({name.upper(): value for name, value in options.items()})
    os.environ["AWS_ENDPOINT_URL"] = options["aws_endpoint"]
    program = f"""
import lance, pyarrow as pa
for name in ["before", "after"]:
    rows = pa.table({{"id": range(100), "count": [0] * 100}})
    dataset = lance.write_dataset(rows, f"s3://pennon/old/{{name}}.lance", storage_options={options!r})
    dataset.create_scalar_index("id", "BTREE")
"""
    with install_pylance("1.0.0") as environment:
        subprocess.run([sys.executable, "-c", program], env=environment, check=True)
    cluster.post("table/before/register", {"location": "old/before.lance"}).raise_for_status()
    cluster.require_command("archive")
    if not IS_CONTROL:
        cluster.recreate_cluster()
        cluster.require_command("restore")
    time.sleep(2)
    cluster.post("table/after/register", {"location": "old/after.lance"}).raise_for_status()
    refused_edits = []
    for name in ["before", "after"]:
        for edit_name, run_edit in EDITS.items():
            dataset = cluster.connect().open_table(name).snapshot().to_lance()
            result = attempt(lambda: run_edit(dataset))[0]
            if isinstance(result, BaseException):
                assert "before the catalog was restored" in str(result), result
                refused_edits.append(f"{name}: {edit_name}")
finish(not refused_edits, "every edit lands", f"refused: {refused_edits}")
