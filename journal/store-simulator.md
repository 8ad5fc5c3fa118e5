# The store simulator

## Problem

It must take 14,000 writes and 22,000 reads a second and a bulk load of over 1 GB/s, on the same
cores and the same disk as the service, without showing in the service's figures.

## Design

s3s parses and authenticates. Contents are appended to large segment files, in extents that start at
multiples of 4 KiB, and a line in an index log commits an object. Deleting one punches holes, so nothing is
compacted. A copy and the completion of a multipart upload only share extents.

The first design had one file for each object, because a log seemed to need compaction. With it,
`store_benchmark capacity` reached 18,300 PUTs and 19,700 GETs of 19 KB a second on an idle 32-core VM, and
2,780 MB/s in PUTs of 16 MiB. That missed the target for reads, and those of up to 64 KiB no longer moved to
a blocking thread: 41,600 a second. The first three surprises below are from that design.

## Its CPU time in `hubline.toml`

On 32 cores the simulator took 0.8 cores, and 2 during waves of merges, for 580 writes and 280 MB a second.
Creating files was 18% of its samples, filling the page cache 15%, and writeback 14% or more. That VM also returns
free memory to its host, so a new page of the page cache can cost a fault there.

- One thread writes the bodies that arrive within a millisecond from one reused buffer, with direct I/O.
- Requests take effect on a grid of 8 ms, so several run while the code is in the CPU's cache. The reply's time is
  unchanged.
- Direct I/O alone would put the disk's speed into the simulated latency. So a body goes through the page cache
  once the disk is 4 MiB or 8 ms behind, and always if the simulated latency is under 20 ms.

At 4,000 commits/s and 180 MB/s on an 8-core VM, alternating, its threads took 0.49 and 0.50 cores before. Afterwards
its request threads took 0.19 and 0.19, and the whole process 0.23 in a profiled run. The commit p50 went from 90 and 93 ms to 86
and 86. The three changes were not measured apart. At 10,000 commits/s on one table the first design took 0.47 cores on
several threads, so it was no serial limit. On 32 cores, a later `hubline.toml` had 0.26 cores in
the request threads for 0.88. `store_benchmark capacity` gave 26,900 PUTs, 40,800 GETs and 1,780 MB/s on the 8-core VM.

## Several machines

250 GB do not fit one test machine. A single front end with remote segments would keep one index and one rate limit,
but every byte would pass one network link of 200 to 400 MB/s. So keys are hashed over equal members, and a member
forwards a request unchanged, since its signature covers the host that the client named. A redirect would break that
signature. Three members pass the conformance suite on one machine. They have not run on separate machines.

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
