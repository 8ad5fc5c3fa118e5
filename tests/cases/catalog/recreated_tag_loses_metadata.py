"""A failed deregistration deletes a registered tag's file, the tag is created again through Pennon,
and a second failed deregistration writes a new file. The final deletion then keeps that file, without the
other fields of the registered one. With --control there is no second deregistration.
"""

import json

from support.deployment import create_s3_client
from support.harness import IS_CONTROL, finish
from support.registered_tags import (
    count_objects,
    drop_and_list_tags,
    fail_deregistration,
    refuse_requests,
    start_proxied_cluster,
)


def read_tag_file():
    store = create_s3_client(cluster.store)
    return json.load(store.get_object(Bucket="pennon", Key="old/t/_refs/tags/deleted.json")["Body"])


def is_final_check(handler):
    return handler.command == "GET" and count_objects(cluster, "_refs/tags/deleted")


with start_proxied_cluster() as (cluster, proxy):
    files = []
    tags = fail_deregistration(cluster, proxy, lambda: files.append(read_tag_file()))
    if not IS_CONTROL:
        cluster.post("table/t/tags/create", {"tag": "deleted", "version": 3}).raise_for_status()
        refuse_requests(proxy, is_final_check)
        assert cluster.post("table/t/deregister").status_code == 500
        refuse_requests(proxy, lambda handler: False)
    drop_and_list_tags(cluster, tags)
    actual = read_tag_file()
    finish(actual == files[0], files[0], actual)
