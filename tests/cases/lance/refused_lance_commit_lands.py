"""One connection to the catalog stalls with a pylance append in it, and the table is dropped. The
node repeats the commit and answers 404. After an undrop the stalled connection delivers, and the
refused commit lands. With --control the connection delivers before the undrop.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from lance.namespace import RestNamespace
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish, format_result
from support.lance_clients import open_dataset
from support.tcp_proxies import start_catalog_proxy

commit_results = []


class RecordingNamespace(RestNamespace):
    def create_table_version(self, request):
        result, _ = attempt(lambda: RestNamespace.create_table_version(self, request))
        commit_results.append(result)
        if isinstance(result, Exception):
            raise result
        return result


with (
    Cluster("--catalog-nodes", 1, "--cache-nodes", 2, *FAST_STORE) as cluster,
    ThreadPoolExecutor(1) as executor,
):
    node, other_node = cluster.caches
    proxy, database = start_catalog_proxy(cluster), cluster.connect()
    database.create_table("t", [{"id": "first"}], primary_key="id")
    namespace = RecordingNamespace(**{"uri": node["url"], "header.x-api-key": cluster.key})
    dataset = lance.dataset(namespace_client=namespace, table_id=["t"])
    proxy.is_delayed = lambda data: b"refused-key" in data and not proxy.delayed_event.is_set()
    append = executor.submit(
        attempt, lambda: dataset.insert(pa.table({"id": ["refused-key"]}, dataset.schema))
    )
    assert proxy.delayed_event.wait(20)
    assert cluster.post("/v1/table/t/drop", {}, url=other_node["url"]).ok
    result, duration_s = append.result()
    if IS_CONTROL:
        proxy.release_event.set()
        time.sleep(2)
    database.undrop_table("t")

    def read_ids():
        return open_dataset(cluster).to_table()["id"].to_pylist()

    ids_after_undrop = read_ids()
    proxy.release_event.set()
    time.sleep(2)
    ids = read_ids()
is_refused = "NotFound" in type(commit_results[0]).__name__
finish(
    not is_refused or ids == ["first"],
    "a commit that got TableNotFound never lands",
    f"version/create: {format_result(commit_results[0])}; pylance after {duration_s:.1f} s: {format_result(result)}; ids {ids_after_undrop} after the undrop, then {ids}",
)
