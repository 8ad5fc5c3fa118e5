# expected-failure: race
# load: heavy
"""Three nodes of 300 MiB, whose disks are too small for their shards, get more misses than they can
load. Most of the excess is refused at once, but some fetches are admitted and then exceed their timeout
of 1 s. Rarely, a node also exceeds `memory_bytes` for a moment (M1). With --control the disks
hold the data, and the rate is a tenth.
"""

import contextlib
import re
import subprocess
import tempfile
import time
from pathlib import Path

import psutil
from support.harness import BINARY, IS_CONTROL, finish, rss_mib

MEMORY_MIB = 300
WORKLOAD_PATH = Path(__file__).parents[3] / "workloads/narrow-rows.toml"
SETTINGS = {
    "warmup_s": 2,
    "duration_s": 15,
    "data.rows": 4_000_000,
    "read.rate": 600 if IS_CONTROL else 6000,
    "read.row_skew": 0.65,
    "write.rate": 500,
    "cache.disk_ratio": 4.0 if IS_CONTROL else 1.15,
}

command = [BINARY, "bench", "run", WORKLOAD_PATH, f"--config=cache.memory_bytes={MEMORY_MIB << 20}"]
command += [f"--set={key}={value}" for key, value in SETTINGS.items()]
with tempfile.TemporaryFile("w+") as output_file:
    process, peak_mib = psutil.Popen(command, stdout=output_file, stderr=subprocess.STDOUT), 0
    while process.poll() is None:
        with contextlib.suppress(psutil.Error):
            nodes = [child for child in process.children() if "cache" in child.cmdline()]
            peak_mib = max([peak_mib, *(rss_mib({"pid": node.pid}) for node in nodes)])
        time.sleep(0.1)
    output_file.seek(0)
    report = output_file.read()
assert peak_mib > 0, report
assert "; 0 violations" in report, report
timeout_count = sum(map(int, re.findall(r"(\d+) Unavailable, .*no answer within 1s", report)))
finish(
    timeout_count == 0 and peak_mib <= 1.1 * MEMORY_MIB,
    f"no timeout, and a peak RSS of about {MEMORY_MIB} MiB at most",
    f"{timeout_count} timeouts, {peak_mib} MiB",
)
