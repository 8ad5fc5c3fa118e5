"""A proxied cluster whose nodes each have their own clock offsets and fsync latency.

A small preloaded library, compiled with `cc`, reads these values from a file for each node. The
binary is unchanged, and no other process is affected.
"""

import contextlib
import mmap
import os
import struct
import subprocess
import tempfile
from pathlib import Path
from unittest import mock

from support.network import NetworkCluster

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile struct { long clock_offset_s, sync_latency_ms, counter_offset_ms; } *settings;
static int (*read_clock)(clockid_t, struct timespec *);
__attribute__((constructor)) static void map_settings(void) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    settings = mmap(0, 24, PROT_READ, MAP_SHARED, open(getenv("FAULT_SETTINGS_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = read_clock ? read_clock(id, time) : syscall(SYS_clock_gettime, id, time);
    if (settings && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) time->tv_sec += settings->clock_offset_s;
    if (settings && settings->counter_offset_ms) {
        long ns = time->tv_nsec + settings->counter_offset_ms * 1000000;
        time->tv_sec += ns / 1000000000;
        time->tv_nsec = ns % 1000000000;
    }
    return result;
}
static void delay_sync(void) { for (long ms = 0; ms < settings->sync_latency_ms; ms += 10) usleep(10000); }
int fdatasync(int descriptor) { delay_sync(); return syscall(SYS_fdatasync, descriptor); }
int fsync(int descriptor) { delay_sync(); return syscall(SYS_fsync, descriptor); }
"""


class FaultCluster(NetworkCluster):
    def __init__(self, directory, **options):
        super().__init__(directory, **options)
        self.library_path, self.settings = directory / "faults.so", {}
        command = ["cc", "-shared", "-fPIC", "-O1", "-x", "c", "-", "-o", self.library_path, "-ldl"]
        subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
        for node in self.nodes:
            with open(directory / f"faults-{node.id}", "w+b", buffering=0) as file:
                file.write(bytes(24))
                self.settings[node.id] = mmap.mmap(file.fileno(), 24)

    def start(self, *nodes, **extra_config):
        for node in nodes:
            variables = {
                "LD_PRELOAD": str(self.library_path),
                "FAULT_SETTINGS_FILE": f"{self.directory}/faults-{node.id}",
            }
            with mock.patch.dict(os.environ, variables):
                super().start(node, **extra_config)

    def set_clock_offset(self, nodes, offset_s):
        for node in nodes:
            struct.pack_into("q", self.settings[node.id], 0, offset_s)

    def set_counter_offset(self, node, offset_ms):
        """Offsets the monotonic and the wall clock together, as the hardware counter does."""
        self.settings[node.id][16:24] = struct.pack("q", offset_ms)

    def set_sync_latency(self, nodes, latency_ms):
        for node in nodes:
            struct.pack_into("q", self.settings[node.id], 8, latency_ms)

    def read_log(self, node):
        return (self.directory / f"{node.role}-{node.id}.log").read_text(errors="replace")


@contextlib.contextmanager
def start_fault_cluster(**options):
    with (
        tempfile.TemporaryDirectory(prefix="pennon-") as directory,
        FaultCluster(Path(directory), **options) as cluster,
    ):
        yield cluster
