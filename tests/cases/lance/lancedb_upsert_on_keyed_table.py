# expected-failure: strict
# needs: cluster
"""Existing LanceDB and pylance jobs write to a table that Pennon created with a primary key. Each
`merge_insert` of LanceDB fails with a schema error. The local control fails too: the cause is in
LanceDB 0.42, and it is triggered by the declared key that Pennon needs. Casting the input to
table.schema avoids it. The docs say LanceDB works unmodified.
"""

import os
import tempfile
import uuid

import lancedb
import pandas as pd
import pyarrow as pa
from support.harness import exit_case

import pennon

db = pennon.connect()
name = "keyed_" + uuid.uuid4().hex[:8]


def dicts():
    return [{"id": str(uuid.uuid4()), "text": "t"}]


native = db.create_table(name, dicts(), primary_key="id")
through = lancedb.connect_namespace(
    "rest", {"uri": os.environ["PENNON_URL"], "header.x-api-key": os.environ["PENNON_API_KEY"]}
).open_table(name)
failed = 0
with tempfile.TemporaryDirectory() as directory:
    local = lancedb.connect(directory).create_table("t", schema=through.schema)
    for place, table, dataset in (
        ("local", local, local.to_lance),
        ("pennon", through, lambda: native.snapshot().to_lance()),
    ):
        for kind, make in (
            ("dicts", dicts),
            ("arrow", lambda: pa.Table.from_pylist(dicts())),
            ("pandas", lambda: pd.DataFrame(dicts())),
        ):
            for verb, call in (
                ("LanceDB add", table.add),
                (
                    "LanceDB merge_insert",
                    lambda d: (
                        table.merge_insert("id")
                        .when_matched_update_all()
                        .when_not_matched_insert_all()
                        .execute(d)
                    ),
                ),
                (
                    "pylance merge_insert",
                    lambda d: (
                        dataset()
                        .merge_insert("id")
                        .when_matched_update_all()
                        .when_not_matched_insert_all()
                        .execute(d)
                    ),
                ),
            ):
                try:
                    call(make())
                except Exception as error:
                    failed += place == "pennon" and verb.startswith("LanceDB")
                    print(place, verb, kind, "FAILED", str(error)[:110])
db.drop_table(name)
print(f"{failed} of 6 LanceDB writes failed through Pennon")
exit_case(has_failed=bool(failed))
