# expected-failure: strict
"""A pylance commit whose read version precedes the gap of a recovery never returns, and allocates memory
until its process is killed. The version has survived, and the handle is opened after the restore.

Broken: catalog.md (Lance clients treat the gap as expired versions, and may have to repeat a transaction).
Cause: Lance 15 collects each missing number from the read version to the head in a vector, 8 TB for
a gap of 10^12 (`commit/transaction.rs` of lance-table-runtime). The gateway has no commit to refuse yet.
With --control the transaction reads the version after the gap.
"""

import subprocess
import sys
import time

import psutil
import pyarrow as pa
from support.harness import IS_CONTROL, MIB, finish
from support.restored_indexes import restore_catalog, start_cluster

MAX_RSS_BYTES = 1024 * MIB
PROGRAM = """
import sys, lance, lance_namespace, pyarrow as pa
namespace = lance_namespace.connect("rest", {"uri": sys.argv[1], "header.x-api-key": sys.argv[2]})
version = None if sys.argv[3] == "latest" else int(sys.argv[3])
dataset = lance.dataset(namespace_client=namespace, table_id=["t"], version=version)
print("opened", flush=True)
dataset.delete("id = 0")
"""

with start_cluster() as cluster:
    cluster.post("table/t/create", pa.table({"id": [0, 1]})).raise_for_status()
    cluster.require_command("archive")
    restore_catalog(cluster)
    arguments = [cluster.caches[0].url, cluster.key, "latest" if IS_CONTROL else "1"]
    client = psutil.Popen([sys.executable, "-c", PROGRAM, *arguments], stdout=subprocess.PIPE)
    assert client.stdout.readline() == b"opened\n", "the client cannot open the version"
    deadline, rss_bytes = time.time() + 120, 0
    while client.poll() is None and rss_bytes < MAX_RSS_BYTES and time.time() < deadline:
        rss_bytes = client.memory_info().rss
        time.sleep(0.02)
    exit_status = client.poll()
    if exit_status is None:
        client.kill()
    client.wait()
finish(exit_status in [0, 1], "a commit or an error", f"{exit_status=}, {rss_bytes // MIB} MiB")
