"""The S3 gateway through boto3: digests, conditions and listings."""

import base64
import hashlib
import http.client
import urllib.parse
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import botocore.auth
import botocore.awsrequest
import botocore.credentials
import botocore.exceptions
import lance
import pytest
from bucket import PlainTable
from cluster import GATEWAY_BUCKET, ApiError, Cluster, RemoteTable
from rows import make_rows, sort_rows

BODY = b"123456789"
# The check values of the CRC catalogue, and the standard library's digests.
DIGESTS = {
    "content-md5": hashlib.md5(BODY).digest(),
    "x-amz-checksum-crc32": zlib.crc32(BODY).to_bytes(4, "big"),
    "x-amz-checksum-crc32c": bytes.fromhex("e3069283"),
    "x-amz-checksum-crc64nvme": bytes.fromhex("ae8b14860a799888"),
    "x-amz-checksum-sha1": hashlib.sha1(BODY).digest(),
    "x-amz-checksum-sha256": hashlib.sha256(BODY).digest(),
}


def encode_digest(digest: bytes) -> str:
    return base64.b64encode(digest).decode()


@dataclass
class RawGateway:
    """Signs requests with exactly the given headers."""

    options: dict[str, str]
    prefix: str

    def send(
        self, method: str, path: str, body: bytes = b"", headers: dict[str, str] | None = None
    ) -> tuple[int, bytes, Any]:
        path = f"/{GATEWAY_BUCKET}{'' if path[0] == '?' else f'/{self.prefix}/'}{path}"
        endpoint = self.options["aws_endpoint"]
        headers = {"x-amz-content-sha256": "UNSIGNED-PAYLOAD", **(headers or {})}
        request = botocore.awsrequest.AWSRequest(method, endpoint + path, headers, body)
        credentials = botocore.credentials.Credentials(
            self.options["aws_access_key_id"], self.options["aws_secret_access_key"]
        )
        botocore.auth.SigV4Auth(credentials, "s3", self.options["aws_region"]).add_auth(request)
        connection = http.client.HTTPConnection(urllib.parse.urlparse(endpoint).netloc)
        connection.request(method, path, body, dict(request.headers))
        response = connection.getresponse()
        result = response.status, response.read(), response.headers
        connection.close()
        return result


@pytest.fixture
def gateway(table: RemoteTable) -> RawGateway:
    description = table.create(make_rows([1])).post("describe")
    return RawGateway(description["storage_options"], description["location"].split("/", 3)[3])


def test_upload_is_stored_only_if_each_digest_matches(
    table: RemoteTable, gateway: RawGateway
) -> None:
    client, prefix = table.connect_gateway()
    upload = client.create_multipart_upload(Bucket=GATEWAY_BUCKET, Key=f"{prefix}/data/parts")
    part = f"data/parts?partNumber=1&uploadId={urllib.parse.quote(upload['UploadId'], safe='')}"
    cases = [(name, encode_digest(digest), b"BadDigest") for name, digest in DIGESTS.items()]
    cases.append(("x-amz-content-sha256", hashlib.sha256(BODY).hexdigest(), b"SHA256Mismatch"))
    for name, value, expected_code in cases:
        for path in [f"data/{name}", part]:
            status, error, _ = gateway.send("PUT", path, b"12345678X", {name: value})
            assert (status, expected_code in error) == (400, True), (name, error)
            assert gateway.send("HEAD", path.partition("?")[0])[0] == 404
            assert gateway.send("PUT", path, BODY, {name: value})[0] == 200, name
    for name in ["content-md5", "x-amz-checksum-crc32", "x-amz-checksum-xxhash64"]:
        assert gateway.send("PUT", "data/malformed", BODY, {name: "AA=="})[0] == 400, name


def test_checksum_in_a_trailer_is_verified(gateway: RawGateway) -> None:
    headers = {
        "x-amz-content-sha256": "STREAMING-UNSIGNED-PAYLOAD-TRAILER",
        "content-encoding": "aws-chunked",
        "x-amz-decoded-content-length": str(len(BODY)),
        "x-amz-trailer": "x-amz-checksum-crc32",
    }
    trailer = f"x-amz-checksum-crc32:{encode_digest(DIGESTS['x-amz-checksum-crc32'])}\r\n".encode()
    for data, last_line, expected in [
        (b"12345678X", trailer, 400),
        (BODY, b"", 400),
        (BODY, trailer, 200),
    ]:
        body = b"9\r\n%s\r\n0\r\n%s\r\n" % (data, last_line)
        assert gateway.send("PUT", "data/chunked", body, headers)[0] == expected
    assert gateway.send("GET", "data/chunked")[1] == BODY
    oversized_chunk = b"40000000\r\n" + bytes(100_000)
    status, error, _ = gateway.send("PUT", "data/oversized", oversized_chunk, headers)
    assert (status, b"length limit" in error) == (400, True)


def test_errors_name_the_party_at_fault(cluster: Cluster, table: RemoteTable) -> None:
    plain = PlainTable(cluster, table.name)
    data_file = plain.write(make_rows([1]), "create").get_fragments()[0].data_files()[0]
    key = f"{plain.location}/data/{data_file.path}"
    # Warming reads only the head's files.
    plain.write(make_rows([2]), "overwrite")
    table.post("register", {"location": plain.location})
    cluster.connect_store().delete_object(Bucket=cluster.ready["store"]["bucket"], Key=key)
    with pytest.raises(ApiError, match="500 Internal"):
        table.take(row_ids=[0], version=1)

    client, prefix = table.connect_gateway()
    target = {"Bucket": GATEWAY_BUCKET, "Key": f"{prefix}/data/absent"}
    with pytest.raises(botocore.exceptions.ClientError, match="NoSuchKey"):
        client.get_object(**target)
    upload_id = client.create_multipart_upload(**target)["UploadId"]
    client.abort_multipart_upload(**target, UploadId=upload_id)
    with pytest.raises(botocore.exceptions.ClientError, match="NoSuchUpload"):
        client.upload_part(**target, UploadId=upload_id, PartNumber=1, Body=BODY)


def test_completion_verifies_or_refuses_its_checksums(table: RemoteTable) -> None:
    client, prefix = table.create(make_rows([1])).connect_gateway()
    target = {"Bucket": GATEWAY_BUCKET, "Key": f"{prefix}/data/parts"}
    upload = {**target, "UploadId": client.create_multipart_upload(**target)["UploadId"]}
    uploaded = client.upload_part(**upload, PartNumber=1, Body=BODY, ChecksumAlgorithm="CRC32")

    def complete_upload(checksum: str, **options: Any) -> None:
        part = {"PartNumber": 1, "ETag": uploaded["ETag"], "ChecksumCRC32": checksum}
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]}, **options)

    with pytest.raises(botocore.exceptions.ClientError, match="InvalidPart"):
        complete_upload("AAAAAA==")
    for options in [{"ChecksumCRC32": "AAAAAA=="}, {"MpuObjectSize": 1}, {"IfMatch": '"a"'}]:
        with pytest.raises(botocore.exceptions.ClientError, match="not supported"):
            complete_upload(uploaded["ChecksumCRC32"], **options)
    complete_upload(uploaded["ChecksumCRC32"])
    assert client.get_object(**target)["Body"].read() == BODY


def test_conditions_are_evaluated_or_refused(gateway: RawGateway) -> None:
    e_tag = gateway.send("PUT", "data/a", BODY)[2]["etag"]
    date = "Wed, 21 Oct 2015 07:28:00 GMT"
    for headers, expected in [
        ({"if-match": e_tag}, 200),
        ({"if-match": "*"}, 200),
        ({"if-match": '"other"'}, 412),
        ({"if-none-match": e_tag}, 304),
        ({"if-none-match": '"other"'}, 200),
        ({"if-match": e_tag, "if-unmodified-since": date}, 200),
        ({"if-unmodified-since": date}, 400),
        ({"if-modified-since": date}, 400),
    ]:
        for method in ["GET", "HEAD"]:
            assert gateway.send(method, "data/a", headers=headers)[0] == expected, (method, headers)
    assert (
        gateway.send("HEAD", "data/a", headers={"range": "bytes=1-2"})[2]["content-length"] == "2"
    )
    copy = {"x-amz-copy-source": f"/{GATEWAY_BUCKET}/{gateway.prefix}/data/a"}
    for method, path, headers, expected in [
        ("GET", "data/a?versionId=1", {}, 400),
        ("GET", "data/a?partNumber=2", {}, 400),
        ("PUT", "data/b", {"if-match": e_tag}, 400),
        ("PUT", "data/b", {"if-none-match": e_tag}, 400),
        ("PUT", "data/b", {"x-amz-write-offset-bytes": "9"}, 400),
        ("DELETE", "data/a", {"if-match": '"other"'}, 400),
        ("PUT", "data/b", {**copy, "x-amz-copy-source-if-match": '"other"'}, 412),
        ("PUT", "data/b", {**copy, "x-amz-copy-source-if-none-match": e_tag}, 412),
        ("HEAD", "data/b", {}, 404),
        ("PUT", "data/b", {**copy, "x-amz-copy-source-if-match": e_tag}, 200),
    ]:
        assert gateway.send(method, path, headers=headers)[0] == expected, (method, path, headers)


def test_moved_tag_has_a_new_e_tag_and_survives_a_corrupt_delete(
    table: RemoteTable, gateway: RawGateway
) -> None:
    table.insert(make_rows([2]))
    table.insert(make_rows([3]))
    table.post("tags/create", {"tag": "a", "version": 2})
    old_e_tag = gateway.send("HEAD", "_refs/tags/a.json")[2]["etag"]
    table.post("tags/update", {"tag": "a", "version": 3})
    assert gateway.send("GET", "_refs/tags/a.json", headers={"if-match": old_e_tag})[0] == 412

    key = f"<Key>{gateway.prefix}/_refs/tags/a.json</Key>"
    body = f"<Delete><Object>{key}</Object></Delete>".encode()
    for name, digest in DIGESTS.items():
        assert gateway.send("POST", "?delete=", body, {name: encode_digest(digest)})[0] == 400, name
    body = f"<Delete><Object>{key}<ETag>{old_e_tag}</ETag></Object></Delete>".encode()
    assert b"<Error>" in gateway.send("POST", "?delete=", body)[1]
    assert table.post("tags/version", {"tag": "a"})["version"] == 3


def test_copy_by_list_and_get_is_a_lance_table_with_every_version(
    table: RemoteTable, tmp_path: Path
) -> None:
    table.create(make_rows(range(10)), primary_key="id")
    table.post("tags/create", {"tag": "first", "version": table.delete(keys=[1])})
    table.insert(make_rows([20]))
    table.upsert(make_rows([2, 20], revision=1))
    table.open_lance().delete("id = 3")
    last_version = table.delete(keys=[4])
    client, prefix = table.connect_gateway()

    paginator = client.get_paginator("list_objects_v2")
    pages = paginator.paginate(
        Bucket=GATEWAY_BUCKET, Prefix=f"{prefix}/", PaginationConfig={"PageSize": 2}
    )
    keys: list[str] = []
    for entry in (entry for page in pages for entry in page.get("Contents", [])):
        # Commits during the copy must not add a manifest whose files were not listed.
        if len(keys) < 4:
            table.delete(keys=[5 + len(keys)])
        keys.append(entry["Key"])
        response = client.get_object(Bucket=GATEWAY_BUCKET, Key=keys[-1], IfMatch=entry["ETag"])
        path = tmp_path / keys[-1].removeprefix(f"{prefix}/")
        path.parent.mkdir(parents=True, exist_ok=True)
        assert path.write_bytes(response["Body"].read()) == entry["Size"]

    assert keys == sorted(set(keys))
    head_version = lance.dataset(tmp_path).version
    assert head_version >= last_version
    for version in [*range(1, head_version + 1), "first"]:
        copied_rows = lance.dataset(tmp_path, version=version).to_table()
        assert sort_rows(copied_rows) == sort_rows(table.open_lance(version).to_table())
    pages = paginator.paginate(Bucket=GATEWAY_BUCKET, Prefix=f"{prefix}/", Delimiter="/")
    directories = [
        name.removeprefix(f"{prefix}/") for name in pages.search("CommonPrefixes[].Prefix") if name
    ]
    assert directories == ["_deletions/", "_refs/", "_versions/", "data/"]


def test_bucket_check_empty_page_and_repeated_completion_are_as_on_s3(table: RemoteTable) -> None:
    client, prefix = table.create(make_rows([1])).connect_gateway()
    client.head_bucket(Bucket=GATEWAY_BUCKET)
    page = client.list_objects_v2(Bucket=GATEWAY_BUCKET, Prefix=f"{prefix}/", MaxKeys=0)
    assert (page["KeyCount"], page["IsTruncated"]) == (0, False)
    upload = {"Bucket": GATEWAY_BUCKET, "Key": f"{prefix}/data/parts"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    e_tag = client.upload_part(**upload, PartNumber=1, Body=BODY)["ETag"]
    parts = {"Parts": [{"PartNumber": 1, "ETag": e_tag}]}
    replies = [client.complete_multipart_upload(**upload, MultipartUpload=parts) for _ in range(2)]
    assert replies[0]["ETag"] == replies[1]["ETag"]
