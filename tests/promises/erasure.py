"""Searches the bucket and the nodes' directories for the text of the tables that are purged."""

import mmap
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from support.lance_clients import connect_s3

# The start of `records.build_text`.
MARKER_PATTERN = re.compile(rb"<(purged_\d) (\d+) (\d+)>")


def find_markers(contents, source_name):
    """Maps the table name, key and write id of each text to `source_name`."""
    matches = MARKER_PATTERN.findall(contents)
    return {
        (name.decode(), int(key), int(write_id)): source_name for name, key, write_id in matches
    }


class BucketSearch:
    """It reads an object again only if its ETag has changed."""

    def __init__(self, api):
        # A search makes thousands of requests, and the simulator fails some of them.
        self.client = connect_s3(api.get_store_options(), attempt_count=8)
        self.markers_by_object = {}

    def search_object(self, entry):
        identity = (entry["Key"], entry["ETag"])
        if identity not in self.markers_by_object:
            try:
                contents = self.client.get_object(Bucket="pennon", Key=entry["Key"])["Body"].read()
            except self.client.exceptions.NoSuchKey:
                return {}
            self.markers_by_object[identity] = find_markers(contents, entry["Key"])
        return self.markers_by_object[identity]

    def search_prefixes(self, prefixes):
        paginator, markers = self.client.get_paginator("list_objects_v2"), {}
        with ThreadPoolExecutor(8) as executor:
            for prefix in prefixes:
                for page in paginator.paginate(Bucket="pennon", Prefix=prefix):
                    for found in executor.map(self.search_object, page.get("Contents", [])):
                        markers |= found
        return markers


def search_directories(directories):
    markers = {}
    for path in (path for directory in directories for path in Path(directory).rglob("*")):
        # A node may delete the file, and an empty one cannot be mapped.
        with (
            suppress(OSError, ValueError),
            path.open("rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as contents,
        ):
            markers |= find_markers(contents, str(path))
    return markers
