"""Measures the refill of an empty cache node against the write rate of its disk.

It starts its own `pennon dev` in `--source-directory`, which should be on another device, as the
sources of a real cluster are. It exits with 0 only if the median refill reaches 70% of fio's rate.
"""

import argparse
import json
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import start_cluster, wait_until
from node_process import Node, start_node, stop_node

DIMENSION_COUNT = 1024
TABLE_ROW_COUNT = 8192
MIN_DISK_SHARE = 0.7


def measure_write_mb_per_s(directory: str, size_bytes: int) -> float:
    """Sequential direct writes of 256 KiB to a new file, four at a time."""
    command = "fio --name=write --rw=write --bs=256k --iodepth=4 --direct=1 --ioengine=io_uring"
    arguments = [f"--size={size_bytes}", f"--directory={directory}", "--output-format=json"]
    output = subprocess.check_output([*command.split(), *arguments])
    return float(json.loads(output)["jobs"][0]["write"]["bw_bytes"]) / 1e6


def measure_refill_mb_per_s(node: Node, directory: str) -> float:
    """Starts the stopped `node` on the empty `directory`, and kills it after its refill."""
    Path(node["data_dir"]).symlink_to(directory)
    log_file = Path(node["log_file"])
    log_file.write_text("")
    pattern = re.compile(r"a refill has finished.*megabytes_per_s=(\d+)")
    with start_node(node):
        wait_until(lambda: pattern.search(log_file.read_text()), "the refill has finished")
    Path(node["data_dir"]).unlink()
    return float(pattern.findall(log_file.read_text())[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--table-count", type=int, default=60, help="of 34 MB each")
    parser.add_argument("--source-directory", default="/dev/shm")
    parser.add_argument("--repeats", type=int, default=3)
    options, dev_arguments = parser.parse_known_args()
    size_bytes = options.table_count * TABLE_ROW_COUNT * DIMENSION_COUNT * 4
    # Each of two nodes holds every table.
    defaults = {"--cache-nodes": "2", "--memory-bytes": "1GiB", "--disk-bytes": str(2 * size_bytes)}
    dev_arguments += [
        it for pair in defaults.items() if pair[0] not in dev_arguments for it in pair
    ]
    values = np.random.default_rng(0).random(TABLE_ROW_COUNT * DIMENSION_COUNT, np.float32)
    rows = pa.table({"vector": pa.FixedSizeListArray.from_arrays(values, DIMENSION_COUNT)})
    with (
        tempfile.TemporaryDirectory(dir=options.source_directory) as source_directory,
        start_cluster(Path(source_directory), *dev_arguments) as cluster,
        tempfile.TemporaryDirectory() as parent_directory,
    ):
        database = pennon.connect(cluster.url, cluster.api_key)
        for index in range(options.table_count):
            database.create_table(f"t{index}", rows)
        node, shares = cluster.get_nodes("cache")[-1], []
        stop_node(node, signal.SIGKILL)
        shutil.rmtree(node["data_dir"])
        for _ in range(options.repeats):
            with tempfile.TemporaryDirectory(dir=parent_directory) as directory:
                disk_rate = measure_write_mb_per_s(directory, size_bytes)
                refill_rate = measure_refill_mb_per_s(node, directory)
            shares.append(refill_rate / disk_rate)
            print(f"refill {refill_rate:.0f} MB/s, fio {disk_rate:.0f}: {shares[-1]:.0%}")
    sys.exit(statistics.median(shares) < MIN_DISK_SHARE)


if __name__ == "__main__":
    main()
