# needs: cluster
"""After a failed pylance create, the name must be usable again. Lance's own catalog fails too."""

import os
import uuid

import lance
import lance_namespace
import pyarrow as pa
from support.harness import exit_case

import pennon

URL, KEY = os.environ["PENNON_URL"].split(",")[0], os.environ["PENNON_API_KEY"]
PROPERTIES = {"uri": URL, "header.x-api-key": KEY}
namespace = lance_namespace.connect("rest", PROPERTIES)
db = pennon.connect(URL, KEY)
name = "r" + uuid.uuid4().hex[:12]


def finish(expected, actual):
    print("expected:", str(expected)[:600])
    print("actual:  ", str(actual)[:600])
    exit_case(has_failed=expected != actual)


def attempt(action):
    try:
        return action()
    except BaseException as error:  # A Rust panic is not an Exception.
        text = str(error)
        return f"{type(error).__name__}: {text[max(text.find('<Message>'), 0) :][:220]}"


def create(data):
    return lance.write_dataset(data, mode="create", namespace_client=namespace, table_id=[name])


print(attempt(lambda: create(pa.table({"a": pa.array([["x"], ["y"]], pa.list_(pa.string(), 1))}))))
print("listed:", name in db.list_tables())
finish(1, attempt(lambda: create(pa.table({"a": [1]})).count_rows()))
