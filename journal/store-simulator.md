# The store simulator

## Problem

It must take 14,000 writes and 22,000 reads a second and a bulk load of over 1 GB/s, on the same
cores and the same disk as the service, without showing in the service's figures.

## Design

s3s parses and authenticates. Each object is one file, committed by writing its header's magic under
a lock on the key, so there is no rename and a conditional PUT is atomic. A log of objects would
create fewer inodes, but would need compaction to free the space of deleted ones.

`store_benchmark capacity` runs the clients and the simulator in one process with 8 worker threads,
at the default latency. On an idle 32-core VM it reached 18,300 PUTs and 19,700 GETs of 19 KB a
second, and 2,780 MB/s in PUTs of 16 MiB. That missed the target for reads, and those of up to 64 KiB
no longer move to a blocking thread: 41,600 a second.

## Surprises

- **Overwriting was slow.** The first benchmark overwrote its keys and reached 10,000 to 15,000
  PUTs a second. 37% of the CPU time was in ext4's `recently_deleted`, which skips recently freed
  inodes when it creates a file. The workloads create under 1,000 objects a second, so I left it.
- **MinIO accepts `If-Match` on an absent key** (release 2025-01-20). The simulator refuses it, and
  the conformance suite leaves the case out. Pennon does not use it.
- **Writeback.** `store-throttle.toml` had a commit p99 of 367 ms over 60 s, and 103 ms over 30 s
  without duplicated uploads. The suspect was the kernel flushing gigabytes of the simulator's pages,
  30 s after they were written, ahead of the catalog's syncs. A thread now writes each object back
  at once, 2 MiB at a time. Two later runs of 60 s had a commit p99 of 120 and 118 ms. Other changes
  landed in between, so the cause is likely but not isolated.
- **Wake-ups.** A small `PUT` woke a blocking thread, and then the writeback thread, which waited for
  the disk. Bodies of up to 256 KiB are now written where they arrive, and writeback collects files for
  20 ms. At 800 commits/s on an 8-core VM, in three alternating runs, wake-ups fell from 2,100 to 2,300 a
  second to 1,000 to 1,100. The CPU time, 0.41 to 0.54 cores and then 0.42 to 0.44, is within the noise.
