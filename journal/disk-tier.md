# The disk tier

## Problem

A row that is not in RAM may cost 1.1 disk reads, the index may take 0.25% of the cached bytes, and
no old or damaged file may give a wrong row.

## Page size

Random reads of the pages that hold a 4,300-byte row, with 64 `pread` threads on a 4 GiB file, two
runs on a loaded machine:

| Page bytes | 512 | 1,024 | 4,096 | 16,384 | 65,536 |
|---|---|---|---|---|---|
| Thousand reads/s | 64, 71 | 73, 70 | 68, 63 | 70, 63 | 28, 23 |

I expected 512-byte pages to win, since they read 4.8 KB instead of 8.4. The disk is limited by
requests up to 16 KiB. 4 KiB works on every device, and checksums less than 16 KiB does.

The extent size of 1 MiB was not swept. It follows from the index (below) and from the store, where
1 MiB adds 10 ms to a request of 65. The tier fills at 1,560 MB/s with it.

## Index

| Option | For rows of 4.3 KB | For rows of 100 B |
|---|---|---|
| An entry for each row, 56 bytes as in foyer (computed) | 1.3% | 56% |
| A 32-bit offset for each row (computed) | 0.09% | 4% |
| One bit for each row and each page (measured) | 0.019% | 0.14% |

The bits say only in which page a row starts. Each page says where its first row starts, and each
row has a length, so the rest is found in the pages that are read anyway.

## Reads

`cache_benchmark disk` and `pread`, uniform, 32 fetches in flight. fio reached 141,000 on the idle
machine.

| Option | Reads/s | CPU for a read | Machine |
|---|---|---|---|
| io_uring on one thread, a new buffer for each read | 87,000 | 13.7 µs | loaded |
| The same with a buffer pool | 141,000 | 9.4 µs | idle |
| `pread` on Tokio's blocking pool | 39,000 | 119 µs | idle |
| `pread` on 32 threads of its own, one wake-up for a batch | 96,000 | 33 µs | idle, fio 110,000 |

The pool's own gain was not isolated. It was added because page faults and `madvise` took about a
tenth of a node's CPU time once the allocator returned memory at once.

## End to end

Three failures appeared only in `disk-tier.toml`:

1. **A bulk load evicted both copies.** A new table is empty, so it gets two replicas, and the load
   wrote twice the data into 1.3 times its size. Both nodes evicted their oldest extents, the same
   ones, before placement dropped a copy. With a million rows, one node loaded 1,275 extents from the
   store and the preload took 37 s. Second copies of large fills now enter the scan queue, and
   placement keeps the primary's copy: 3 to 114 extent misses, and a preload of 5 s.
2. **Resident memory**: see `resident-memory.md`.
3. **Collapse past capacity.** At 22,000 fetches/s the disk did 95,000 reads a second and 4 fetches
   a second succeeded. About 4,700 fetches could wait on each node, so each timed out before its
   turn. A node now refuses a fetch while 1,024 reads wait. On a VM where fio reached 110,000, 19,000
   offered fetches a second then gave 13,800 answers, and 38,000 gave 15,900, at 84,000 to 94,000
   reads a second and within the memory budget. That is about 6 reads for each answer, against 4.7
   below capacity; I did not find out whether hedges or a colder RAM tier cause the difference.
