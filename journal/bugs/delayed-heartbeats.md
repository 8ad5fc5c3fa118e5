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

**Open.** `bulk_commit_delays_other_table` still fails. In one run at a load average of 80, the longest append to the other table took 3.5 s.
The leader's log syncs took 1.8 s and its Raft threads 2.3 CPU-seconds, against 0.13 for applying and 0.11 for the sequencer. So the wait is
for the entry's bytes, and only parts that other entries can pass would end it. Those need a new record, and staged parts in snapshots.
