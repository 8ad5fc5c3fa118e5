"""`search_threads` cannot be set by its flag or its variable, so the node does not start. The control
sets `rpc_threads`.
"""

import os
import subprocess

from support.harness import BINARY, IS_CONTROL, finish

key = "rpc_threads" if IS_CONTROL else "search_threads"
environment = {name: value for name, value in os.environ.items() if not name.startswith("PENNON_")}
results = []
for flags, variables in [
    (["--" + key.replace("_", "-"), "2"], {}),
    ([], {f"PENNON_{key.upper()}": "2"}),
]:
    result = subprocess.run(
        [BINARY, "cache", "--print-config", *flags],
        env=environment | variables,
        capture_output=True,
        text=True,
    )
    results.append(f"{key} = 2" in result.stdout.splitlines() or result.stderr.strip())
finish(results == [True, True], f"the flag and the variable both set {key} = 2", results)
