# expected-failure: race
"""One of three voters is down. A second one gets SIGTERM, is started, gets SIGTERM again before it
is ready, and is started again. The case tries delays of up to 150 ms. That voter then waits for
the one that is down, and every commit fails. With --control the second SIGTERM follows readiness.
"""

import time

import requests
from support.deployment import poll_until
from support.harness import IS_CONTROL, Cluster, finish

DURATION_S, RECOVERY_TIMEOUT_S = 90, 20


def stop_voter(process):
    process.terminate()
    return process.wait(120)


def is_voter_ready():
    return requests.get(f"http://{voter['metrics_address']}/ready", timeout=2).ok


def commit_increment():
    return table.increment([{"id": 1, "value": 1}])


with Cluster("--cache-nodes", 1) as cluster:
    cluster.connect().create_table("t", [{"id": 1, "value": 0}], primary_key="id")
    table = cluster.connect(write_timeout_s=10).open_table("t")
    down_voter, voter, _ = cluster.catalogs
    cluster.kill(voter)
    process = cluster.start(voter)
    assert poll_until(is_voter_ready, 120), "the voter is not ready after its first restart"
    assert poll_until(commit_increment, 120), "no commit succeeds with 3 voters"
    cluster.kill(down_voter)
    assert poll_until(commit_increment, 120), "no commit succeeds with 2 voters"
    deadline = time.time() + DURATION_S
    for delay_ms in [*range(5, 150, 5)] * 2:
        exit_statuses = [stop_voter(process)]
        process = cluster.start(voter, wait=IS_CONTROL)
        time.sleep(delay_ms / 1000)
        exit_statuses.append(stop_voter(process))
        process = cluster.start(voter, wait=False)
        poll_until(is_voter_ready, RECOVERY_TIMEOUT_S)
        commit = poll_until(commit_increment, RECOVERY_TIMEOUT_S)
        if not commit or time.time() > deadline:
            break

finish(
    commit is not None,
    "a commit once the voter runs again",
    f"{commit or 'no commit'} after a SIGTERM {delay_ms} ms into a start; exit statuses: {exit_statuses}",
)
