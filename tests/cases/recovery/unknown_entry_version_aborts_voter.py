"""A voter starts on a log whose last entries have the next format version, as after a mistaken
downgrade. It campaigns, writes its vote and an entry to the log, and then panics. With --control
the segment's header has the unknown version instead.
"""

import glob
import pathlib
import signal
import struct
import time

from support.deployment import Deployment, poll_until
from support.harness import IS_CONTROL, finish


def compute_crc32c(data):
    value = 0xFFFFFFFF
    for byte in data:
        value ^= byte
        for _ in range(8):
            value = value >> 1 ^ 0x82F63B78 * (value & 1)
    return struct.pack("<I", value ^ 0xFFFFFFFF)


def raise_entry_version(segment):
    """Changes the last entry that starts with format version 7 and a tick record."""
    offset, last_match = 16, None
    while offset < len(segment):
        end = offset + 8 + struct.unpack_from("<I", segment, offset)[0]
        for index in range(offset + 8, end - 2):
            if segment[index] == end - index - 1 and segment[index + 1 : index + 4] == b"\7\x82\0":
                last_match = offset, index + 1, end
        offset = end
    offset, index, end = last_match
    segment[index] = 8
    segment[offset + 4 : offset + 8] = compute_crc32c(
        segment[offset : offset + 4] + segment[offset + 8 : end]
    )


with Deployment(voter_count=1, cache_count=1) as cluster:
    cluster.connect().create_table("t", [{"id": 0}], primary_key="id")
    time.sleep(1)
    [voter] = cluster.voters
    cluster.stop(*cluster.caches, voter, signal_number=signal.SIGTERM)
    [path] = map(pathlib.Path, glob.glob(f"{voter.config['data_dir']}/log-*"))
    segment = bytearray(path.read_bytes())
    if IS_CONTROL:
        segment[8] = 2
        segment[12:16] = compute_crc32c(segment[:12])
    else:
        raise_entry_version(segment)
    path.write_bytes(segment)
    cluster.start(voter)
    poll_until(lambda: voter.process.poll() is not None, 20)
    status, added_bytes = voter.process.poll(), path.stat().st_size - len(segment)
    messages = [line for line in cluster.read_log(voter).splitlines() if "version" in line]
    finish(
        status == 1 and path.read_bytes() == segment,
        "exit status 1, and an unchanged log",
        f"exit status {status}, and the log grew by {added_bytes} bytes: {messages[:1]}",
    )
