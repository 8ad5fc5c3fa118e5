"""Edits Lance manifests, and commits them through the gateway."""

import struct
import uuid

import boto3
import botocore.config

# Field numbers of Lance's Manifest and Transaction messages.
FRAGMENTS, VERSION, INDEX_SECTION, MAX_FRAGMENT_ID, NEXT_ROW_ID, TRANSACTION_SECTION = (
    2,
    3,
    6,
    11,
    14,
    23,
)
APPEND, DELETE, OVERWRITE, CREATE_INDEX, MERGE, RESERVE_FRAGMENTS, UPDATE_CONFIG = (
    100,
    101,
    102,
    103,
    105,
    107,
    110,
)


class Gateway:
    """An S3 client with the credentials that `describe` issues for one table."""

    def __init__(self, cluster, table_name, key=None, url=None, timeout_s=30):
        description = cluster.post(f"/v1/table/{table_name}/describe", {}, key=key, url=url).json()
        self.options, self.version = description["storage_options"], description.get("version")
        self.prefix = description["location"].removeprefix("s3://pennon/") + "/"
        config = botocore.config.Config(
            retries={"total_max_attempts": 1},
            read_timeout=timeout_s,
            proxies={},
            signature_version="s3v4",
        )
        self.client = boto3.client(
            "s3",
            endpoint_url=self.options["aws_endpoint"],
            region_name=self.options["aws_region"],
            config=config,
            aws_access_key_id=self.options["aws_access_key_id"],
            aws_secret_access_key=self.options["aws_secret_access_key"],
        )

    def get_object(self, path):
        return self.client.get_object(Bucket="pennon", Key=self.prefix + path)["Body"].read()

    def put_object(self, path, data):
        return self.client.put_object(Bucket="pennon", Key=self.prefix + path, Body=bytes(data))

    def read_manifest(self, version):
        return Manifest(self.get_object(format_manifest_path(version)))

    def commit_manifest(self, manifest, operation_number, operation=b""):
        """Commits `manifest` as the version after the one that it was read from."""
        read_version = get_field(manifest.fields, VERSION)
        transaction = encode_message(
            [(1, read_version), (2, str(uuid.uuid4()).encode()), (operation_number, operation)]
        )
        return self.put_object(
            format_manifest_path(read_version + 1),
            manifest.encode_file(read_version + 1, transaction),
        )


def format_manifest_path(version):
    return f"_versions/{2**64 - 1 - version:020}.manifest"


class Manifest:
    """`fields` is the Manifest message, and `indices` holds one IndexMetadata message for each index."""

    def __init__(self, data):
        def read_section(offset):
            return decode_message(
                data[offset + 4 : offset + 4 + struct.unpack_from("<I", data, offset)[0]]
            )

        self.footer_suffix, self.fields = (
            data[-8:],
            read_section(struct.unpack_from("<Q", data, len(data) - 16)[0]),
        )
        offset = get_field(self.fields, INDEX_SECTION)
        self.indices = (
            [] if offset is None else [decode_message(value) for _, value in read_section(offset)]
        )

    def encode_file(self, version, transaction):
        def encode_section(message):
            return struct.pack("<I", len(message)) + message

        fields = [
            field
            for field in self.fields
            if field[0] not in (VERSION, INDEX_SECTION, 21, TRANSACTION_SECTION)
        ]
        data = encode_section(transaction)
        fields += [(VERSION, version), (TRANSACTION_SECTION, 0)]
        if self.indices:
            fields.append((INDEX_SECTION, len(data)))
            data += encode_section(encode_message([(1, index) for index in self.indices]))
        return (
            data
            + encode_section(encode_message(fields))
            + struct.pack("<Q", len(data))
            + self.footer_suffix
        )


def encode_varint(value):
    value, data = value & (2**64 - 1), bytearray()
    while value > 127:
        data.append(value & 127 | 128)
        value >>= 7
    return bytes(data) + bytes([value])


def decode_varint(data, offset):
    value = shift = 0
    while True:
        value, shift, offset = value | (data[offset] & 127) << shift, shift + 7, offset + 1
        if data[offset - 1] < 128:
            return value, offset


def decode_message(data):
    """A protobuf message as a list of (field number, integer or bytes)."""
    fields, offset = [], 0
    while offset < len(data):
        tag, offset = decode_varint(data, offset)
        assert tag & 7 in (0, 2), f"wire type {tag & 7} is not supported"
        value, offset = decode_varint(data, offset)
        if tag & 7 == 2:
            value, offset = bytes(data[offset : offset + value]), offset + value
        fields.append((tag >> 3, value))
    return fields


def encode_message(fields):
    """A value is an integer, bytes, or the list of fields of a nested message."""
    parts = []
    for number, value in fields:
        if isinstance(value, int):
            parts += [encode_varint(number << 3), encode_varint(value)]
        else:
            value = encode_message(value) if isinstance(value, list) else value
            parts += [encode_varint(number << 3 | 2), encode_varint(len(value)), value]
    return b"".join(parts)


def get_field(fields, number):
    return next((value for field_number, value in fields if field_number == number), None)


def set_field(fields, number, value):
    fields[:] = [field for field in fields if field[0] != number] + [(number, value)]


def encode_bitmap_range(start, end):
    """The integers from `start` to `end`, both multiples of 65,536, as a Roaring bitmap of run containers."""
    keys = range(start >> 16, end >> 16)
    header = struct.pack("<HH", 12347, len(keys) - 1) + b"\xff" * -(-len(keys) // 8)
    header += b"".join(struct.pack("<HH", key, 65535) for key in keys)
    if len(keys) >= 4:
        first_offset = len(header) + 4 * len(keys)
        header += b"".join(
            struct.pack("<I", first_offset + 6 * index) for index in range(len(keys))
        )
    return header + struct.pack("<HHH", 1, 0, 65535) * len(keys)
