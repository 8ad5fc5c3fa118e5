# expected-failure: strict
"""A LanceDB table has an embedding function, so that `add` computes the vectors. It is registered
with `primary_key="id"`. Every `add` of dicts then raises "Primary key column and all its ancestors
must not be nullable", also after the deregistration. With --control it is registered without a key.
"""

import lancedb
import numpy as np
from lancedb.embeddings import TextEmbeddingFunction, get_registry, register
from lancedb.pydantic import LanceModel, Vector
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish, format_result
from support.lance_clients import Bucket


@register("letter-counts")
class LetterCounts(TextEmbeddingFunction):
    def ndims(self):
        return 4

    def generate_embeddings(self, texts):
        return [np.array([text.count(letter) for letter in "aeio"], np.float32) for text in texts]


embedder = get_registry().get("letter-counts").create()


class Memory(LanceModel):
    id: int
    text: str = embedder.SourceField()
    vector: Vector(4) = embedder.VectorField()


def add_row(database, key):
    return attempt(lambda: database.open_table("t").add([{"id": key, "text": "a memory"}]))[0]


with Cluster(*FAST_STORE) as cluster:
    bucket = Bucket(cluster)
    plain_database = lancedb.connect(bucket.format_uri("old"), storage_options=bucket.options)
    plain_database.create_table("t", schema=Memory).add([{"id": 1, "text": "a memory"}])
    primary_key = None if IS_CONTROL else "id"
    cluster.connect().register_table("t", bucket.format_uri("old/t.lance"), primary_key=primary_key)
    database = lancedb.connect_namespace(
        "rest", {"uri": cluster.url, "header.x-api-key": cluster.key}
    )
    registered_result = add_row(database, 2)
    cluster.post("/v1/table/t/deregister", {}).raise_for_status()
    deregistered_result = add_row(plain_database, 3)
    row_count = plain_database.open_table("t").count_rows()

finish(
    row_count == 3,
    "3 rows",
    f"{row_count} rows; registered: {format_result(registered_result)}; "
    f"deregistered: {format_result(deregistered_result)}",
)
