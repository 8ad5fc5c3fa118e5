# Ordinary work stalled or deposed the leader

Found by a model testing the operator's tools.

**Symptom.** A rolling restart with 10,000 tags stopped commits for over 30 s. An append of 3,400,000 keys and the
registration of a table with 730 tags each caused elections.

**Cause.** A voter was ready before it had applied its log, and each tick compared every pin with every tag, on at
least 16 tables. Heartbeats shared a connection with log entries. A registration held each tagged state whole.

**Fix.** A voter is ready once it has applied its log, does not campaign while it lags, and is the last choice of
a leadership transfer. Ticks sort the named versions, and visit tables at a rate that does not grow with
the load. Entries and snapshots have their own connection, and large ones are coded off Raft's thread.
Tagged states are encoded as differences, in the log and in snapshots.

**Tests.** The cases `ready_before_log_is_applied`, `bulk_commit_causes_elections` and
`tagged_registration_deposes_leader`, and the test in `state_diffs.rs`.

**Cost.** A second connection between voters, and a new encoding in format 4. Other commits still wait behind a large entry.
Splitting it was not built: a commit to the same table between the parts would void them.

**Open.** `bulk_commit_delays_other_table` still fails. The wait is for the entry's bytes: each copy of 126 MB takes about 0.1 s of system time.
Raft now encodes an entry with one copy, for the log and for a request. In five alternating runs at a load average of 16 to 20, the longest
append to the other table fell from 1.34 to 1.98 s (median 1.59) to 1.13 to 1.46 s (1.22). The run of 1.13 s had these steps:

| Step | Seconds |
|---|---|
| The sequencer's copy | 0.10 of CPU |
| The leader's Raft thread, which sends to two followers | 0.41 of CPU |
| The leader's I/O threads, which encode and write | 0.92 of CPU, in parallel |
| A follower's Raft thread, which receives | 0.30 of CPU |
| Its I/O threads, which decode and write | 0.53 of CPU. Its writes and syncs lasted 0.24 |
| Applying | 0.09 of CPU |

In the same run an append took 0.44 s while the cache node's RPC threads received the request.

Only parts that other entries can pass would end the wait. They were not built: they need a new record, staged parts in snapshots, their removal after a
rejection or a failover, and a sync for each part, which on slow disks would outlast the request's timeout.

Sorted 64-bit hashes in place of the keys would take about 19 MB, by calculation. That was not built either: it only divides the wait, and the key index of a cache node needs an upsert's real keys.
