"""The certificate authority is replaced, and the open connections are closed. `to_lance()` then fails
once for each pooled handle, whose HTTP clients trust only the old authority.

With --control the authority stays.
"""

import os
import signal
import time

from support.harness import (
    IS_CONTROL,
    attempt,
    finish,
)
from support.tls_deployment import TlsDeployment

with TlsDeployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:
    os.environ["SSL_CERT_FILE"] = cluster.ca_file
    table = cluster.connect(ca_file=cluster.ca_file).create_table(
        "t", [{"id": 0}], primary_key="id"
    )

    def read_row_count():
        return table.snapshot().to_lance().to_table().num_rows

    assert read_row_count() == 1
    if not IS_CONTROL:
        cluster.trust_authorities("old", "new")
        time.sleep(2)
        cluster.install_certificate("new")
        time.sleep(2)
    cluster.stop(*cluster.caches, signal_number=signal.SIGTERM)
    cluster.start(*cluster.caches)
    cluster.require_ready()
    assert table.get(keys=[0]).num_rows == 1
    results = [attempt(read_row_count)[0] for _ in range(3)]
finish(
    results == [1] * 3, "1 row in each of 3 new datasets", [str(result)[:70] for result in results]
)
