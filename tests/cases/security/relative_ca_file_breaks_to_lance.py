"""A program connects with a relative `ca_file`, and later changes its working directory. Every
`to_lance()` then fails, while native calls succeed. The removal of a temporary `ca_file` does the same.

With --control the working directory stays.
"""

import os

from support.harness import IS_CONTROL, attempt, finish, format_result
from support.tls_deployment import TlsDeployment

with TlsDeployment(voter_count=1, cache_count=1, latency_ms=(0, 0)) as cluster:
    os.environ["SSL_CERT_FILE"] = cluster.ca_file
    os.chdir(cluster.directory)
    database = cluster.connect(ca_file=os.path.basename(cluster.ca_file))
    table = database.create_table("t", [{"id": 0}], primary_key="id")

    def read_row_count():
        return table.snapshot().to_lance().to_table().num_rows

    assert read_row_count() == 1
    if not IS_CONTROL:
        os.chdir(os.pardir)
    assert table.get([0]).num_rows == 1
    row_count, _ = attempt(read_row_count)
finish(row_count == 1, 1, format_result(row_count))
