# A hung cache disk stopped commits

**Found.** A model testing the system found it. While one node's disk completed no write, the tables
whose primary it was took no large commit and then no commit at all.

**Cause.** Waits for room in the write queue, for reads and for the final flush had no timeout.

**Fix.** `disk/stall.rs` bypasses the disk after 3 s without a completed write, or after one read of 3
s, until the operation ends. The write rule measures progress and not the wait, because warming
legitimately queues for longer. The node lists a failing job.

**Tests.** `cases/cache/hung_cache_disk_stops_table.py`, and `extents_are_misses_while_a_read_hangs`
in `pennon-cache`.

**Cost.** One timer for each batch of disk reads. Not measured.
