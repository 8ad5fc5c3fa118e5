"""A pylance dataset has cached the footer of a file in a shared object. It scans after a purge has zeroed
the file, through a node that has lost its cache and has not heard of the purge.
The scan succeeds, and every vector is all zeros.

With --control the table is not purged.
"""

import lance
import lance_namespace
import numpy as np
import pyarrow as pa
from support.harness import IS_CONTROL, attempt, finish, format_result
from support.purges import CatalogLink, SearchableDeployment

import pennon

deployment = SearchableDeployment(voter_count=1)
node = deployment.caches[0]
catalog_link = CatalogLink(deployment, node)
with deployment:
    vectors = np.random.default_rng(0).random((300, 768), dtype=np.float32) + 1
    column = pa.FixedSizeListArray.from_arrays(vectors.ravel(), 768)
    data = pa.table({"id": np.arange(300), "vector": column})
    deployment.connect().create_table("t", schema=data.schema, primary_key="id").append(data)
    settings = {"uri": node.url, "header.x-api-key": deployment.key}
    namespace = lance_namespace.connect("rest", settings)
    dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
    assert dataset.to_table(columns=["vector"])["vector"] == data["vector"]
    deployment.stop(*deployment.caches)
    deployment.start(*deployment.caches)
    deployment.require_ready()
    catalog_link.cut_link()
    table = pennon.connect(deployment.list_urls()[1:], deployment.key).open_table("t")
    table.delete(keys=[0])
    if not IS_CONTROL:
        table.purge()
    result, _ = attempt(lambda: dataset.to_table(columns=["vector"])["vector"])
    catalog_link.is_open.set()
is_right = not IS_CONTROL if isinstance(result, Exception) else result == data["vector"]
finish(is_right, "the snapshot's vectors, or an error after a purge", format_result(result))
