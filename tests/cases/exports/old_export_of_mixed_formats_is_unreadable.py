"""Release 16d2364 exported a table with files of two formats without the feature flag for them. Plain
Lance cannot open that export, also after an upgrade, until the table's next commit. The case gives an
export the flags of that release. With --control it has the missing flag too.
"""

import struct

import lance
import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    restart_cache_nodes,
    wait_until,
)
from support.lance_clients import Bucket, open_dataset
from support.manifests import (
    decode_message,
    encode_message,
    format_manifest_path,
    get_field,
    set_field,
)

LOCATION = "old/t.lance"
READER_FLAGS, WRITER_FLAGS, RESERVED_FIELD = 9, 10, 17


def count_exported_rows():
    return attempt(lambda: bucket.open_dataset(LOCATION).to_table().num_rows)[0]


with Cluster(*SMALL_CLUSTER, "--cache-set=export_interval_s=1") as cluster:
    bucket = Bucket(cluster)
    bucket.write_dataset(pa.table({"id": [1]}), LOCATION, data_storage_version="2.0")
    call_route(cluster, "register", {"location": LOCATION})
    dataset = open_dataset(cluster)
    fragment = lance.LanceFragment.create(
        dataset.uri, pa.table({"id": [2]}), storage_options=dataset.latest_storage_options()
    )
    transaction = lance.Transaction(dataset.version, lance.LanceOperation.Append([fragment]))
    version = cluster.connect().open_table("t").commit(transaction)
    assert wait_until(lambda: count_exported_rows() == 2, 60), "no export"

    cluster.kill(cluster.caches[0])
    target = {"Bucket": bucket.name, "Key": f"{LOCATION}/{format_manifest_path(version)}"}
    file = bucket.client.get_object(**target)["Body"].read()
    [offset] = struct.unpack("<Q", file[-16:-8])
    fields = [it for it in decode_message(file[offset + 4 : -16]) if it[0] != RESERVED_FIELD]
    flags = get_field(fields, READER_FLAGS) if IS_CONTROL else 0
    set_field(fields, READER_FLAGS, flags)
    set_field(fields, WRITER_FLAGS, flags | 1 << 62)
    message = encode_message(fields)
    bucket.client.put_object(
        **target, Body=file[:offset] + struct.pack("<I", len(message)) + message + file[-16:]
    )
    assert (count_exported_rows() == 2) == IS_CONTROL, "the flag has no effect"
    restart_cache_nodes(cluster)
    wait_until(lambda: count_exported_rows() == 2, 45)
    row_count = count_exported_rows()
finish(row_count == 2, "2 exported rows", format_result(row_count))
