"""A store that ignores `If-Match` on a DELETE holds one of a deregistration, whose node is then killed.
The table is dropped. If the final deletion finishes before the store applies the DELETE, it removes a tag that
the table was registered with. The final deletion must wait until the DELETE's intent is gone, here removed
by the operator. With --control the store applies the DELETE at once.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import lance
import pyarrow as pa
from support.deployment import create_s3_client, poll_until
from support.harness import IS_CONTROL, finish
from support.lance_clients import create_plain_tag
from support.registered_tags import URI, count_objects, start_proxied_cluster

received_event, finished_event = threading.Event(), threading.Event()


def hold_tag_deletion(handler):
    if is_held := handler.command == "DELETE" and "golden.json" in handler.path:
        received_event.set()
        finished_event.wait(120)
    return is_held


def apply_deletion():
    s3.delete_object(Bucket="pennon", Key="old/t/_refs/tags/golden.json")
    for intent in s3.list_objects_v2(Bucket="pennon", Prefix="_pennon/deletes/").get(
        "Contents", []
    ):
        s3.delete_object(Bucket="pennon", Key=intent["Key"])


def is_deleted():
    return not count_objects(cluster, "_refs/branches/")


with start_proxied_cluster() as (cluster, proxy), ThreadPoolExecutor(1) as executor:
    s3, options = create_s3_client(cluster.store), cluster.get_storage_options()
    tags = lance.write_dataset(pa.table({"id": [0]}), URI, storage_options=options).tags
    create_plain_tag(tags, "golden", 1)
    cluster.post("table/t/register", {"location": URI}).raise_for_status()
    cluster.post("table/t/tags/delete", {"tag": "golden"}).raise_for_status()
    proxy.intercept_request = hold_tag_deletion
    executor.submit(cluster.post, "table/t/deregister")
    assert received_event.wait(60), "the store has received no DELETE"
    cluster.stop(*cluster.caches)
    cluster.start(*cluster.caches)
    if IS_CONTROL:
        apply_deletion()
    assert poll_until(lambda: cluster.post("table/t/drop").ok, 60), "the drop is refused"
    if not IS_CONTROL:
        poll_until(is_deleted, 30)
        apply_deletion()
    assert poll_until(is_deleted, 60), "the table is not deleted"
    actual = list(tags.list())
    finished_event.set()
finish(actual == ["golden"], "the tags ['golden']", actual)
