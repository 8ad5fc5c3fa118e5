"""An append of a restartable Arrow stream gets `OutcomeUnknown`, and lands. The repeat that the
message asks for gets `InvalidInput`, which means that the write never lands.

Trigger: the stream has no length and allows no weak reference (`__slots__`). In the control it allows
one.
"""

import pyarrow as pa
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    finish,
    format_result,
    wait_until,
)
from support.tcp_proxies import start_catalog_proxy

import pennon


class Query:
    __slots__ = ("__weakref__",) if IS_CONTROL else ()

    def __arrow_c_stream__(self, requested_schema=None):
        return pa.table({"id": ["delayed_key", "other"]}).__arrow_c_stream__()


with Cluster(*SMALL_CLUSTER) as cluster:
    proxy = start_catalog_proxy(cluster)
    cluster.connect().create_table("t", [{"id": "first"}], "id")
    database = cluster.connect(write_timeout_s=1)
    table, query, transaction_id = (
        database.open_table("t"),
        Query(),
        database.create_transaction_id(),
    )
    proxy.release_event.clear()
    proxy.is_delayed = lambda data: b"delayed_key" in data
    error, _ = attempt(lambda: table.append(query, transaction_id=transaction_id))
    proxy.release_event.set()
    assert isinstance(error, pennon.OutcomeUnknownError), error
    assert wait_until(lambda: table.describe().row_count == 3, 20)
    result, _ = attempt(lambda: table.append(query, transaction_id=transaction_id))
is_denied = isinstance(result, pennon.InvalidInputError)
finish(not is_denied, "the first result, or OutcomeUnknown", format_result(result))
