# expected-failure: strict
# load: heavy
"""A node of 3 GiB accepts one Lance transaction of 99 MiB. A node of 160 MiB then opens the table. The delta
and its manifest exceed the pool `large`, and the node's resident memory exceeds `memory_bytes`.
With --control the transaction is small.
"""

from support.large_transactions import check_reader_memory

check_reader_memory(
    commit_count=1, transaction_mib=99, writer_memory_mib=3072, reader_memory_mib=160
)
