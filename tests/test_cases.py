"""Runs the programs in cases/. See cases/README.md."""

import os
import re
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from itertools import filterfalse
from pathlib import Path

import pytest
from cases.support.exit_status import FAILURE_EXIT_STATUS
from cluster import BINARY, REPOSITORY_ROOT

CASES_DIRECTORY = Path(__file__).parent / "cases"
DURATIONS_PATH = CASES_DIRECTORY / "durations.txt"
TIMEOUT_S = 900


class BrokenPromiseError(Exception):
    """A case ran to its end, and the system did not do what the case expects."""


def estimate_duration_s(path, recorded_durations):
    """The recorded duration of a case, or else the sum of its constant sleeps."""
    sleep_durations = re.findall(r"time\.sleep\((\d+)", path.read_text())
    return recorded_durations.get(path.stem, sum(map(int, sleep_durations)))


def order_cases(paths):
    """Longest first. xdist starts each worker with two consecutive cases, so a short one follows
    each of the first."""
    records = re.findall(r"([\d.]+)s call .*\[\w+-(\w+)\]", DURATIONS_PATH.read_text())
    durations = {name: float(duration_s) for duration_s, name in records}
    paths = sorted(paths, key=lambda path: (-estimate_duration_s(path, durations), path))
    worker_count = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "0"))
    for index in range(min(worker_count, len(paths) // 2)):
        paths.insert(2 * index + 1, paths.pop())
    return paths


def is_heavy(path):
    return "# load: heavy\n" in path.read_text()


def collect_cases():
    paths = [path for path in CASES_DIRECTORY.glob("*/*.py") if path.parent.name != "support"]
    for path in [*order_cases(filter(is_heavy, paths)), *order_cases(filterfalse(is_heavy, paths))]:
        marker = re.match(r"# expected-failure: (strict|race)\n", path.read_text())
        subsystem = path.parent.name
        marks = [getattr(pytest.mark, subsystem)]
        if is_heavy(path):
            marks.append(pytest.mark.heavy)
        if "# load: timed\n" in path.read_text():
            marks.append(pytest.mark.timed)
        if marker:
            is_strict = marker[1] == "strict"
            marks.append(
                pytest.mark.xfail(raises=BrokenPromiseError, strict=is_strict, reason="known issue")
            )
        yield pytest.param(path, id=f"{path.parent.name}-{path.stem}", marks=marks)


def run_case(path, variables):
    """Returns the exit status and the output, and leaves no process or file behind."""
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output_file:
        environment = {
            **os.environ,
            "PENNON_BINARY": str(BINARY),
            "PYTHONPATH": str(CASES_DIRECTORY),
            "TMPDIR": directory,
            **variables,
        }
        process = subprocess.Popen(
            [sys.executable, path],
            cwd=REPOSITORY_ROOT,
            env=environment,
            stdout=output_file,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            with suppress(subprocess.TimeoutExpired):
                process.wait(TIMEOUT_S)
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        output_file.seek(0)
        return process.wait(), output_file.read().decode(errors="replace")


@pytest.mark.parametrize("path", list(collect_cases()))
def test_case(path, request):
    variables = {}
    if "# needs: cluster\n" in path.read_text():
        cluster = request.getfixturevalue("private_cluster")
        variables = {"PENNON_URL": cluster.url, "PENNON_API_KEY": cluster.api_key}
    if "# needs: minio\n" in path.read_text() and "PENNON_TEST_MINIO" not in os.environ:
        pytest.skip("PENNON_TEST_MINIO is not set")
    exit_status, output = run_case(path, variables)
    print(output)
    if exit_status == FAILURE_EXIT_STATUS:
        raise BrokenPromiseError(output[-1000:])
    assert exit_status == 0, f"the set-up failed, or took over {TIMEOUT_S} s"
