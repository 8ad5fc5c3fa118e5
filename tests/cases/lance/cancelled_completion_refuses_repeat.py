"""A client disconnects while the store completes its multipart upload, and repeats the completion. It gets
412, although the object is its own. With --control the client waits for the reply.
"""

import socket
import threading
import time
import urllib.parse

import botocore.exceptions
from support.harness import IS_CONTROL, SMALL_CLUSTER, attempt, call_route, finish, format_result
from support.lance_clients import connect_gateway
from support.store_proxies import ProxiedCluster


def delay_completion_reply(handler):
    if handler.command != "POST" or "uploadId" not in handler.path:
        return False
    reply = handler.call_store()
    completed_event.set()
    time.sleep(2)
    handler.send_reply(*reply)
    return True


def send_and_disconnect(request, **_):
    if IS_CONTROL or completed_event.is_set():
        return
    url = urllib.parse.urlsplit(request.url)
    lines = [f"POST {url.path}?{url.query} HTTP/1.1", f"Host: {url.netloc}"]
    for name, value in request.headers.items():
        lines.append(f"{name}: {value.decode() if isinstance(value, bytes) else value}")
    with socket.create_connection((url.hostname, url.port)) as connection:
        connection.sendall("\r\n".join([*lines, "", ""]).encode() + request.body)
        assert completed_event.wait(30)
    raise botocore.exceptions.ConnectionClosedError(endpoint_url=request.url)


def complete_upload():
    parts = [{"PartNumber": 1, "ETag": e_tag}]
    client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    return client.get_object(**target)["Body"].read()


with ProxiedCluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 0}])
    bucket, prefix = call_route(cluster, "describe")["location"].removeprefix("s3://").split("/", 1)
    client, target = connect_gateway(cluster), {"Bucket": bucket, "Key": f"{prefix}/data/parts"}
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    e_tag = client.upload_part(**upload, PartNumber=1, Body=b"contents")["ETag"]
    completed_event = threading.Event()
    cluster.proxy.intercept_request = delay_completion_reply
    client.meta.events.register("before-send.s3.CompleteMultipartUpload", send_and_disconnect)
    print(format_result(attempt(complete_upload)[0]))
    assert completed_event.is_set()
    result = attempt(complete_upload)[0]
finish(result == b"contents", "the repeat succeeds", format_result(result))
