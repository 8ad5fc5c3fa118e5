# A leader that could only receive kept its role

**Found by:** a model testing partitions.

**Symptom:** A proxy held the bytes from the leader to all cache nodes. In 6 of 20 such cuts, commits stopped for 4.5 s and not for 1.5 s.

**Cause:** The cache nodes' probes still arrived, and each counted as a contact.

**Fix:** A probe says whether the previous one lacks its reply, and then does not count. All of 20 cuts then took 1.4 to 1.7 s.
Counting only heartbeats was rejected: a new leader whose sessions open slowly would pass its role on.

**Test:** The case `one_way_cut_delays_leadership_transfer`. It counts the cuts that last until the connections time out.

**Cost:** One byte in each probe. Earlier releases ignore it, and their probes always count.
