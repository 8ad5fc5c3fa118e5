"""The resident memory of a cache node that neither its cache nor its reservations explain."""

import re
from pathlib import Path

import pytest
from cluster import Cluster

MIN_ARENA_KIB = 512 << 10


@pytest.mark.skipif(
    not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages"
)
def test_heap_of_a_small_node_has_no_huge_pages(cluster: Cluster) -> None:
    """They kept up to half of a node's budget resident, which the cache had to give up."""
    smaps = Path(f"/proc/{cluster.get_nodes('cache')[0]['pid']}/smaps").read_text()
    mappings = re.findall(r"^Size: +(\d+).*?^Rss: +(\d+).*?^VmFlags: (.*?)$", smaps, re.M | re.S)
    arena_flags = [
        flags.split()
        for size_kib, resident_kib, flags in mappings
        if int(size_kib) >= MIN_ARENA_KIB and int(resident_kib) > 0
    ]
    assert arena_flags
    assert all("hg" not in flags for flags in arena_flags)
