"""pylance has read the rows for an index, and its upload is slow. Meanwhile a row is deleted and purged. The
upload and the commit then put the erased value back into the bucket. In the control, the index commits first.
"""

import threading

import lance
import lance_namespace
import numpy as np
from support.harness import IS_CONTROL, SMALL_CLUSTER, attempt, finish
from support.indexer import IndexedCluster
from support.lance_clients import Bucket, connect_namespace
from support.searches import build_rows
from support.tcp_proxies import TcpProxy


class UploadGate(TcpProxy):
    """Delays the uploads of index files until `is_open` is set."""

    def __init__(self, target_address):
        self.is_open, self.has_request = threading.Event(), threading.Event()
        super().__init__(target_address)
        self.before_request = self.delay_upload

    def delay_upload(self, data):
        if data.startswith(b"PUT ") and b"/_indices/" in data.partition(b"\r\n")[0]:
            self.has_request.set()
            self.is_open.wait()


def find_index_files(bucket, value):
    keys = (key for key in bucket.list_keys("tables/") if "/_indices/" in key)
    return [
        key
        for key in keys
        if value in bucket.client.get_object(Bucket=bucket.name, Key=key)["Body"].read()
    ]


SECRET = "secret of row 1000"
vectors = np.random.default_rng(0).random((1001, 8), dtype=np.float32)
rows = build_rows(vectors).append_column(
    "text", [[f"kept {key}" for key in range(1000)] + [SECRET]]
)
BUILDS = {
    "btree": (SECRET.encode(), lambda dataset: dataset.create_scalar_index("text", "BTREE")),
    "vector": (
        vectors[1000].tobytes(),
        lambda dataset: dataset.create_index("vector", "IVF_FLAT", num_partitions=2, replace=True),
    ),
}

with IndexedCluster(*SMALL_CLUSTER) as cluster:
    copies = []
    for name, (value, build_index) in BUILDS.items():
        table = cluster.connect().create_table(name, rows[:1000], primary_key="id")
        table.append(rows[1000:])
        gate = UploadGate(cluster.url.removeprefix("http://"))
        reply = connect_namespace(cluster).describe_table(
            lance_namespace.DescribeTableRequest(id=[name])
        )
        options = reply.storage_options | {"aws_endpoint": f"http://{gate.address}"}
        dataset = lance.dataset(reply.location, storage_options=options)
        build = threading.Thread(target=attempt, args=(lambda: build_index(dataset),))
        build.start()
        assert gate.has_request.wait(60)
        if IS_CONTROL:
            gate.is_open.set(), build.join()
        table.delete(keys=[1000])
        table.purge()
        gate.is_open.set(), build.join()
        copies += find_index_files(Bucket(cluster), value)
        # A build on the latest version lands, also through a handle that has opened an earlier one.
        dataset.checkout_latest()
        build_index(dataset)
finish(not copies, "no index file holds a value that the purge has erased", copies)
