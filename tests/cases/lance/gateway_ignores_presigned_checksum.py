"""A presigned PUT that has `x-amz-checksum-crc32` in its signed query is stored although the body
has another checksum. A multipart completion that lists no part gets 200, discards the uploaded part
and creates an empty object. With --control the checksum is a header, and the completion lists its
part.
"""

import base64
import urllib.parse
import zlib

import requests
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    get_location,
)
from support.lance_clients import connect_gateway

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": 1}])
    options, location, gateway = (
        call_route(cluster, "describe")["storage_options"],
        get_location(cluster),
        connect_gateway(cluster),
    )

    def read_object(key):
        try:
            return gateway.get_object(Bucket="pennon", Key=key)["Body"].read()
        except gateway.exceptions.NoSuchKey:
            return None

    key = f"{location}/data/presigned.lance"
    checksum = {
        "x-amz-checksum-crc32": base64.b64encode(zlib.crc32(b"correct").to_bytes(4, "big")).decode()
    }
    query, headers = ("", checksum) if IS_CONTROL else ("?" + urllib.parse.urlencode(checksum), {})
    request = AWSRequest("PUT", f"{options['aws_endpoint']}/pennon/{key}{query}", headers=headers)
    credentials = Credentials(options["aws_access_key_id"], options["aws_secret_access_key"])
    S3SigV4QueryAuth(credentials, "s3", options["aws_region"]).add_auth(request)
    status = requests.put(request.url, data=b"corrupt", headers=headers).status_code
    presigned_contents = read_object(key)

    upload = {"Bucket": "pennon", "Key": f"{location}/data/multipart.lance"}
    upload["UploadId"] = gateway.create_multipart_upload(**upload)["UploadId"]
    part = {
        "PartNumber": 1,
        "ETag": gateway.upload_part(PartNumber=1, Body=b"correct", **upload)["ETag"],
    }
    attempt(
        lambda: gateway.complete_multipart_upload(
            MultipartUpload={"Parts": [part] if IS_CONTROL else []}, **upload
        )
    )
    multipart_contents = read_object(upload["Key"])
finish(
    (status, presigned_contents) == (400, None) and multipart_contents in (None, b"correct"),
    "the corrupt PUT gets 400 and stores nothing; the completion stores its part or nothing",
    f"the corrupt PUT got {status} and stored {presigned_contents}; the completion stored {multipart_contents}",
)
