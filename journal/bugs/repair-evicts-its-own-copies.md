# Repairs and evictions looped on small disks

**Found.** A model testing the system found it. On disks of 256 MiB, the nodes wrote 34 to 40 bytes for each one committed.

**Cause.** The ends of regions of 4 MiB wasted more than the reported capacity allowed for. The disk evicted second copies to make a hole, and the
repair copied them back, which evicted others.

**Fix.** The capacity counts those ends, a region is also copied to save a second copy, and the disk drops a repair rather than evict a live extent.
The nodes now write 2.0 bytes.

**Tests.** `repair_evicts_its_own_copies.py` in `cases`, and `repair_evicts_optional_extents_and_no_live_one`.

**Cost.** Disk tiers of up to 1 GiB report 6.5% less capacity.
