# A transfer of the leadership chose a slow disk, and then outvoted it

**Found by:** a model testing [the choice of successors](unelectable-successor.md).

**Symptom:** With 400 ms syncs on one follower, a transfer stopped commits for 2.5 to 4.3 s. If the only possible successor had 800 ms
syncs, they stopped until the partition ended.

**Cause:** The choice ignored the disk. A transfer also shortens the other voters' election timeout to 460 to 690 ms, in which the successor
had to sync its log and then its vote.

**Fix:** A voter delays its answer to the search by half its sync latency, so a faster one is chosen. The successor announces that latency,
and the others campaign only after three times as long. It no longer waits for the sync of its log, which that of its vote covers.

A model testing that fix killed a successor with 2 s syncs, and the others waited 6 s. An announcement now lasts at most a second, and the successor repeats it.

**Tests:** The cases `transfer_chooses_slow_disk`, `killed_successor_delays_election` and `leader_outvotes_slow_successor`.

**Cost:** A field in Raft's probe. The search takes half a sync longer, at most 200 ms.
