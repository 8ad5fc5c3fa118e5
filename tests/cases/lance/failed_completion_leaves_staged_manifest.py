"""The store completes the multipart upload of a staged manifest, but answers with an error. The object
then stays in `_versions/` for ever. With --control the store answers, and the gateway refuses the manifest.
"""

import uuid

from support.harness import IS_CONTROL, SMALL_CLUSTER, attempt, call_route, finish
from support.lance_clients import Bucket, connect_gateway
from support.store_proxies import ProxiedCluster


def fail_applied_completion(handler):
    if IS_CONTROL or handler.command != "POST" or "uploadId" not in handler.path:
        return False
    assert handler.call_store()[0] == 200
    # A possible answer to the retry of a completion whose reply was lost.
    handler.send_s3_error(404, "NoSuchUpload")
    return True


with ProxiedCluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 0}])
    bucket, prefix = call_route(cluster, "describe")["location"].removeprefix("s3://").split("/", 1)
    client, key = connect_gateway(cluster), f"{prefix}/_versions/2.manifest-{uuid.uuid4()}"
    upload = {"Bucket": bucket, "Key": key}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    e_tag = client.upload_part(**upload, PartNumber=1, Body=b"contents")["ETag"]
    cluster.proxy.intercept_request = fail_applied_completion
    parts = {"Parts": [{"PartNumber": 1, "ETag": e_tag}]}
    result = attempt(lambda: client.complete_multipart_upload(**upload, MultipartUpload=parts))[0]
    assert isinstance(result, BaseException), result
    keys = Bucket(cluster).list_keys(key)
finish(not keys, "no staged manifest in the store", keys)
