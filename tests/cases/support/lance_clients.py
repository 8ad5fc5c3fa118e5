"""pylance and boto3, through the gateway and straight on the bucket."""

import contextlib
import dataclasses
import os
import subprocess
import sys
import tempfile

import boto3
import botocore.config
import lance
import lance_namespace
from support.harness import call_route

KEY_METADATA = {"lance-schema:unenforced-primary-key": "true"}


class Bucket:
    """Direct access to the cluster's bucket, with boto3 and plain pylance."""

    def __init__(self, cluster):
        store = cluster.ready["store"]
        self.name = store["bucket"]
        self.options = {
            "aws_endpoint": store["endpoint"],
            "aws_region": store["region"],
            "allow_http": "true",
            "aws_access_key_id": store["access_key_id"],
            "aws_secret_access_key": store["secret_access_key"],
        }
        self.client = connect_s3(self.options)

    def list_keys(self, prefix):
        pages = self.client.get_paginator("list_objects_v2").paginate(
            Bucket=self.name, Prefix=prefix
        )
        return [entry["Key"] for page in pages for entry in page.get("Contents", [])]

    def format_uri(self, location):
        return f"s3://{self.name}/{location}"

    def open_dataset(self, location, version=None):
        return lance.dataset(
            self.format_uri(location), version=version, storage_options=self.options
        )

    def write_dataset(self, rows, location, **options):
        return lance.write_dataset(
            rows, self.format_uri(location), storage_options=self.options, **options
        )

    def run_with_pylance(self, version, location, statements, table_version=None):
        """Runs `statements` in pylance `version`, with the table at `location` as `dataset`."""
        program = (
            "import datetime, lance\n"
            f"dataset = lance.dataset({self.format_uri(location)!r}, version={table_version!r}, "
            f"storage_options={self.options!r})\n{statements}"
        )
        with install_pylance(version) as environment:
            return subprocess.run(
                [sys.executable, "-"],
                input=program,
                env=environment,
                capture_output=True,
                text=True,
                timeout=120,
            )


@contextlib.contextmanager
def install_pylance(version):
    """Yields the environment variables with which Python imports pylance `version`."""
    with tempfile.TemporaryDirectory() as package_directory:
        options = ["--quiet", "--no-deps", "--target", package_directory]
        subprocess.run(
            [sys.executable, "-m", "pip", "install", *options, f"pylance=={version}"], check=True
        )
        yield {**os.environ, "PYTHONPATH": os.pathsep.join([package_directory, *sys.path])}


def connect_s3(options, attempt_count=1):
    return boto3.client(
        "s3",
        endpoint_url=options["aws_endpoint"],
        region_name=options["aws_region"],
        aws_access_key_id=options["aws_access_key_id"],
        aws_secret_access_key=options["aws_secret_access_key"],
        config=botocore.config.Config(retries={"total_max_attempts": attempt_count}),
    )


def connect_namespace(cluster, url=None):
    return lance_namespace.connect(
        "rest", {"uri": url or cluster.url, "header.x-api-key": cluster.key}
    )


def keep_row_addresses(rows):
    """Pennon gives no stable row ids to a table that is created from the result."""
    return rows.replace_schema_metadata({"pennon:stable-row-ids": "false"})


def build_table_options(cluster, name="t", url=None):
    """The keyword arguments with which pylance finds table `name` through the namespace API."""
    return {"namespace_client": connect_namespace(cluster, url), "table_id": [name]}


def open_dataset(cluster, name="t", version=None):
    return lance.dataset(version=version, **build_table_options(cluster, name))


def append_fragment(dataset, rows, fragment_id):
    """Appends `rows` as the fragment `fragment_id`, after which the table's ids continue."""
    (fragment,) = lance.fragment.write_fragments(
        rows, dataset, storage_options=dataset.latest_storage_options()
    )
    operation = lance.LanceOperation.Append([dataclasses.replace(fragment, id=fragment_id)])
    lance.LanceDataset.commit(dataset, operation, dataset.version)


def connect_gateway(cluster, name="t"):
    return connect_s3(call_route(cluster, "describe", name=name)["storage_options"])


def rerun_with_pylance(version):
    """Unless pylance `version` is imported, runs this script with it and exits."""
    if lance.__version__ != version:
        with install_pylance(version) as environment:
            sys.exit(subprocess.run([sys.executable, *sys.argv], env=environment).returncode)


def create_plain_tag(tags, name, version):
    """Creates a tag straight on the store. A PUT that the simulator fails may take effect, and
    Lance's retry then reports a conflict with its own tag.
    """
    try:
        tags.create(name, version)
    except ValueError:
        if tags.list().get(name, {}).get("version") != version:
            raise
