# needs: cluster
"""A command whose output is on a full disk panics, and exits with 101 instead of 1."""

import os
import subprocess

from support.harness import finish

COMMANDS = ["keys create reader --namespace=", "catalog --print-config", "undrop absent"]
with open("/dev/full", "w") as full_device:
    exit_statuses = {
        command: subprocess.call(
            [os.environ["PENNON_BINARY"], *command.split()],
            stdout=full_device,
            stderr=full_device,
            timeout=120,
        )
        for command in COMMANDS
    }
finish(set(exit_statuses.values()) == {1}, "each command exits with 1", str(exit_statuses))
