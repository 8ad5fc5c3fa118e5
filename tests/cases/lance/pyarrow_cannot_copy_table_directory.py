"""pyarrow's `S3FileSystem` with the gateway's credentials cannot stat or copy the table's directory:
`get_file_info(location)` and `copy_files(location, ...)` raise ACCESS_DENIED, also with a trailing slash
(L10; engines.md: "Any S3 client can use the storage_options ... for that table's directory").

pyarrow first sends HEAD for the key `tables/ID.lance`, and lists the prefix only after a 404.
`Caller::parse_path` (api/s3/caller.rs) answers 403 for that key. With --control each subdirectory is
copied separately.
"""

import os

import lance
import pyarrow.fs
from support.harness import (
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
)

with Cluster(*SMALL_CLUSTER) as cluster:
    cluster.connect().create_table("t", [{"id": index} for index in range(10)], primary_key="id")
    description = call_route(cluster, "describe")
    options, location = (
        description["storage_options"],
        description["location"].removeprefix("s3://"),
    )
    file_system = pyarrow.fs.S3FileSystem(
        access_key=options["aws_access_key_id"],
        secret_key=options["aws_secret_access_key"],
        endpoint_override=options["aws_endpoint"],
        region=options["aws_region"],
    )

    def copy_table():
        for suffix in ["/data", "/_versions"] if IS_CONTROL else ["/"]:
            output_directory = f"{cluster.dir}/copy{suffix}"
            os.makedirs(output_directory)
            pyarrow.fs.copy_files(
                location + suffix, output_directory, source_filesystem=file_system
            )
        return lance.dataset(f"{cluster.dir}/copy").to_table().num_rows

    row_count, _ = attempt(copy_table)
finish(row_count == 10, "a copy with 10 rows", format_result(row_count))
