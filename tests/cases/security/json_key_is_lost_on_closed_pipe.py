"""`pennon keys create --json` exits with 0 although it could not print the new key.

Trigger: the reader of the command's standard output has exited, as in `| jq` with a wrong filter.
Broken promise: O14, and 3ae90fa: commands "fail if they cannot print their result". The key exists,
cannot be printed again, and nothing says to revoke it.
Cause: the JSON branch in crates/pennon/src/admin/keys.rs calls `print_json`, which ignores EPIPE.
`--control` omits `--json`.
"""

import os
import subprocess

from support.deployment import Deployment
from support.harness import BINARY, IS_CONTROL, finish

with Deployment(1, 1, latency_ms=(1, 3)) as cluster:
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    status = subprocess.call(
        [BINARY, "keys", "create", "reader", "--namespace=", *([] if IS_CONTROL else ["--json"])],
        env=os.environ | {"PENNON_URL": cluster.caches[0].url, "PENNON_API_KEY": cluster.key},
        stdout=write_descriptor,
    )
    assert "reader" in cluster.require_command("keys", "list")
finish(status == 1, "exit status 1", f"exit status {status}")
