# load: heavy
"""A node of 1 GiB accepts six Lance transactions of 40 MiB. A node of 256 MiB then serves `versions()` and concurrent
reads of those transactions. Each request loads its delta before it reserves memory, so the node's resident
memory exceeds `memory_bytes`. With --control the transactions are small.
"""

from support.large_transactions import check_reader_memory

check_reader_memory(
    commit_count=6, transaction_mib=40, writer_memory_mib=1024, reader_memory_mib=256
)
