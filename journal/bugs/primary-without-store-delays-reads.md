# A node that was cut from the store delayed the cold reads of the others

**Found.** A model testing partitions found it. Cold takes on the healthy nodes lasted 10 s or more, and some
failed with "no PeerLoad memory".

**Cause.** The other nodes delegate loads to the primary, and held their `peer_loads` memory until its store requests
had used up their retries. It told them `Unavailable` only for a forwarded fetch, and only once its own loads queued.

**Fix.** Every read for a peer (a row extent, a byte extent or a forwarded miss) checks every 50 ms whether the store
has been silent for a second, and then fails with `Unavailable`. The load continues, so the node notices the
store's return. The case's takes lasted at most 1.1 s, and at most 0.2 s once the silence was known.

**Test.** `cases/cache/store_partition_of_primary_delays_reads.py`. Six of its 36 takes timed out without the fix.

**Cost.** When the whole store stalls for a second, several nodes may load one extent. A forwarded fetch that waits
sets one more timer. A client that asks the affected node itself still waits for that node's store requests.
