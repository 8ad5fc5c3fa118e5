"""Offsets the wall clock of one process with a preloaded library."""

import os
import subprocess

CLOCK_LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock_id, time);
    if (clock_id == CLOCK_REALTIME) time->tv_sec += OFFSET_S;
    return result;
}
"""


def build_clock_prefix(directory, offset_s):
    """A command prefix that shifts the wall clock of that one process. It needs a C compiler."""
    library_path = f"{directory}/clock_offset_{offset_s}.so"
    if not os.path.exists(library_path):
        command = ["cc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-o", library_path]
        subprocess.run(
            [*command, "-x", "c", "-"], input=CLOCK_LIBRARY_SOURCE, text=True, check=True
        )
    return ["env", f"LD_PRELOAD={library_path}"]


def restart_with_clock_offset(cluster, node, offset_s, *arguments):
    prefix = build_clock_prefix(cluster.dir, offset_s)
    cluster.kill(node)
    return cluster.start(node, *arguments, prefix=prefix)
