"""Runs a command on a local cluster whose indexer is killed at random, and measures the index lag.

The command finds the cluster in `PENNON_URL`, `PENNON_API_KEY` and `PENNON_READY_FILE`. The last
line has the age of the oldest row that an index lacks, sampled on every indexed table. The exit
status is 0 if the command's is, and no age exceeds `--max-lag-s`.
"""

import argparse
import bisect
import os
import random
import shlex
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import lance
import pyarrow.compute as pc

import pennon

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tests"))

from cluster import run_indexer, start_cluster

SAMPLE_INTERVAL_S, KILL_INTERVALS_S = 3, (10, 70)
VERSION_COLUMN = "_row_last_updated_at_version"


def find_oldest_unindexed_version(dataset: lance.LanceDataset) -> int | None:
    coverages = [
        {fragment_id for segment in index.segments for fragment_id in segment.fragment_ids}
        for index in dataset.describe_indices()
    ]
    fragments = [
        fragment
        for fragment in dataset.get_fragments()
        if any(fragment.fragment_id not in coverage for coverage in coverages)
    ]
    if not fragments:
        return None
    rows = dataset.scanner(columns=[VERSION_COLUMN], fragments=fragments).to_table()
    return pc.min(rows[VERSION_COLUMN]).as_py()


class LagSampler:
    def __init__(self, database: pennon.Database) -> None:
        self.database, self.lags_s = database, []
        self.samples: dict[str, list[tuple[int, float]]] = defaultdict(list)

    def sample_tables(self) -> None:
        for name in self.database.list_tables():
            # The command may drop a table.
            with suppress(pennon.NotFoundError):
                self.sample_table(name)

    def sample_table(self, name: str) -> None:
        """A row's age counts from the last sample before its version, so it is an upper bound."""
        sampled_at, snapshot = time.monotonic(), self.database.open_table(name).snapshot()
        samples = self.samples[name]
        samples.append((snapshot.version, sampled_at))
        if (version := find_oldest_unindexed_version(snapshot.to_lance())) is not None:
            index = max(bisect.bisect_left(samples, (version, 0.0)) - 1, 0)
            self.lags_s.append(sampled_at - samples[index][1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dev-arguments", default="", help="further ones for `pennon dev`")
    parser.add_argument("--max-lag-s", type=float, default=30)
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), *shlex.split(arguments.dev_arguments)) as cluster,
    ):
        environment = {
            "PENNON_URL": cluster.url,
            "PENNON_API_KEY": cluster.api_key,
            "PENNON_READY_FILE": f"{directory}/ready.json",
        }
        sampler, kill_count = LagSampler(pennon.connect(cluster.url, cluster.api_key)), -1
        with subprocess.Popen(arguments.command, env=os.environ | environment) as process:
            while process.poll() is None:
                kill_at = time.monotonic() + random.uniform(*KILL_INTERVALS_S)
                with run_indexer(cluster):
                    while process.poll() is None and time.monotonic() < kill_at:
                        sampler.sample_tables()
                        time.sleep(SAMPLE_INTERVAL_S)
                kill_count += 1
    lags_s = sampler.lags_s or [0.0]
    late_count = sum(lag_s > arguments.max_lag_s for lag_s in lags_s)
    print(
        f"index lag: median {statistics.median(lags_s):.0f} s, max {max(lags_s):.0f} s, "
        f"{late_count} of {len(sampler.lags_s)} samples late; {kill_count} kills; "
        f"exit status {process.returncode}"
    )
    sys.exit(bool(process.returncode or late_count))


if __name__ == "__main__":
    main()
