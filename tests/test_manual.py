"""Runs the examples of the README and of docs/, in a directory and a cluster for each page."""

import json
import os
import re
import shutil
import subprocess
import sys
import textwrap
from collections import defaultdict
from contextlib import suppress
from datetime import datetime, timezone
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from bucket import PlainTable, find_plain_table
from cluster import (
    BINARY,
    REPOSITORY_ROOT,
    ApiError,
    Cluster,
    RemoteTable,
    encode_ipc,
    start_cluster,
)
from release_fixture import FAST_STORE
from test_deploy import check_queries

PAGES = [REPOSITORY_ROOT / "README.md", *sorted((REPOSITORY_ROOT / "docs").glob("*.md"))]
# Their commands record how a figure was measured, with the build and the machines that they name.
MEASUREMENT_PAGES = ["performance", "performance-cluster", "sizing"]
SHELL_COMMANDS = ["cat", "curl", "env", "grep", "helm", "install", "openssl"]
SYSTEM_DIRECTORIES = ["etc/systemd/system", "run", "usr/local/bin"]
# The names that the Python examples use without defining them.
PYTHON_PRELUDE = """
import json, os
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
import lance, lancedb, pennon, pyarrow as pa

url, key = os.environ["PENNON_URL"], os.environ["PENNON_API_KEY"]
store_options = json.loads(os.environ["STORE_OPTIONS"])
data = pa.ipc.open_stream("rows.arrows").read_all()
new_data = data.slice(0, 1).set_column(0, "id", [[len(data)]])
q = vector = data["vector"][0].as_py()
keys, now = [1, 2], datetime.now(timezone.utc)
batches = [[{"id": key, "vector_2": [0.5] * 768}] for key in keys]
db = pennon.connect()
table = db.open_table("memories") if db.list_tables() else None
"""


def read_examples(page: Path) -> dict[str, list[str]]:
    """The code blocks of `page` by language. One without a language is a diagram or an output."""
    examples = defaultdict(list)
    for language, code in re.findall(r"```(\w*)\n(.*?) *```", page.read_text(), re.DOTALL):
        if language:
            examples[language].append(textwrap.dedent(code))
    return examples


def build_rows(row_count: int = 600) -> pa.Table:
    vectors = pa.array(np.random.default_rng(0).random(2 * row_count, dtype=np.float32))
    row = {"text": "a", "user_id": 7, "metadata": {"user_id": "u7"}, "count": 0, "hit_count": 0}
    row["accessed_at"] = datetime.now(timezone.utc)
    rows = pa.Table.from_pylist([{"id": key, **row} for key in range(row_count)])
    return rows.append_column("vector", pa.FixedSizeListArray.from_arrays(vectors, 2))


def prepare_table(cluster: Cluster, code: str) -> str:
    """Gives `memories` the state that `code` starts from, and fills in the code's placeholders."""
    table = RemoteTable(cluster.api, "memories")
    with suppress(ApiError):
        table.post("drop")
    if re.search(r"\bregister", code):
        PlainTable(cluster, "old/memories.lance").write(build_rows(), "create")
    elif not re.search(r'create_table\(|mode="create"|/create\?', code):
        table.create(build_rows(), primary_key="id")
    if "tables/ID.lance" in code:
        plain_table = find_plain_table(cluster, table)
        plain_table.wait_for_version(1)
        code = code.replace("tables/ID.lance", plain_table.location)
    return code.replace("s3://BUCKET/", cluster.get_store_uri(""))


def run_program(command: list[str], directory: Path, environment: dict[str, str]) -> None:
    result = subprocess.run(
        command, cwd=directory, env=environment, capture_output=True, text=True, timeout=600
    )
    assert result.returncode == 0, result.stdout[-2000:] + result.stderr[-4000:]


def run_python_example(cluster: Cluster, directory: Path, code: str) -> None:
    # An example that connects with no arguments is a whole program.
    prelude = "" if "pennon.connect()" in code else PYTHON_PRELUDE
    variables = {
        "PENNON_URL": cluster.url,
        "PENNON_API_KEY": cluster.api_key,
        "STORE_OPTIONS": json.dumps(cluster.get_store_options()),
    }
    program = prelude + prepare_table(cluster, code)
    run_program([sys.executable, "-c", program], directory, os.environ | variables)


def run_shell_examples(cluster: Cluster, directory: Path, code: str) -> None:
    for name in ["bin", "target/release", *(f"root/{it}" for it in SYSTEM_DIRECTORIES)]:
        (directory / name).mkdir(parents=True)
    for name in filter(shutil.which, SHELL_COMMANDS):
        (directory / "bin" / name).symlink_to(shutil.which(name))
    for name in ["deploy", "workloads"]:
        (directory / name).symlink_to(REPOSITORY_ROOT / name)
    (directory / "target/release/pennon").symlink_to(BINARY.resolve())
    store = {"endpoint": "https://s3.example", "bucket": "b"}
    values = {"image": "i", "secretName": "s", "tlsSecretName": "t", "store": store}
    (directory / "my-values.yaml").write_text(json.dumps(values))
    variables = {
        "PATH": str(directory / "bin"),
        "HOME": str(directory),
        "PENNON_BINARY": str(BINARY.resolve()),
        "REPOSITORY_ROOT": str(REPOSITORY_ROOT),
        "URL": cluster.url,
        "KEY": cluster.api_key,
        "ENDPOINT": cluster.ready["store"]["endpoint"],
        "SECRET": cluster.ready["store"]["secret_access_key"],
        "role": "catalog",
    }
    code = re.sub(r"(?<=[ >])/(?=[a-z]+/)", "root/", prepare_table(cluster, code))
    program = (Path(__file__).parent / "manual_prelude.sh").read_text() + "set -x\n" + code
    run_program([shutil.which("bash"), "-c", program], directory, variables)


def list_pages(*languages: str) -> list:
    pages = [page for page in PAGES if page.stem not in MEASUREMENT_PAGES]
    return [pytest.param(it, id=it.stem) for it in pages if read_examples(it).keys() & languages]


@pytest.mark.parametrize("page", list_pages("python", "sh"))
def test_examples_of_page_run(page: Path, tmp_path: Path) -> None:
    examples = read_examples(page)
    (tmp_path / "rows.arrows").write_bytes(encode_ipc(build_rows()))
    arguments = ["--catalog-nodes=1", "--cache-nodes=1", *FAST_STORE]
    with start_cluster(tmp_path / "cluster", *arguments) as cluster:
        for code in examples["python"]:
            run_python_example(cluster, tmp_path, code)
        run_shell_examples(cluster, tmp_path, "".join(examples["sh"]))
    shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.mark.parametrize("page", list_pages("rust"))
def test_rust_examples_are_those_of_the_rust_test(page: Path) -> None:
    source = (REPOSITORY_ROOT / "crates/pennon/tests/cluster/manual.rs").read_text()
    for code in read_examples(page)["rust"]:
        assert "".join(code.split()) in "".join(source.split())


@pytest.mark.parametrize("page", list_pages("promql"))
def test_promtool_accepts_the_queries(page: Path, tmp_path: Path) -> None:
    check_queries(read_examples(page)["promql"], tmp_path)


def test_other_examples_are_valid_json() -> None:
    for examples in map(read_examples, PAGES):
        assert examples.keys() <= {"python", "sh", "rust", "promql", "json"}
        assert all(map(json.loads, examples["json"]))


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings}


def test_links_name_existing_files_and_headings() -> None:
    broken_links = []
    for page in [*PAGES, REPOSITORY_ROOT / "CHANGELOG.md"]:
        for path, anchor in re.findall(r"\]\(([^:#)]*)#?([^:)]*)\)", page.read_text()):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.name}: {path}#{anchor}")
    assert broken_links == []
