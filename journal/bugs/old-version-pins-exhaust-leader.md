# Tags of a bulk load's versions took gigabytes of the leader's memory

A model testing the core saw the leader reach 1.3 GB beside followers of 300 MB. Another reproduced this cause.

**Symptom.** 100 clients each tagged one archived version of a load of 100 MB of keys. The leader reached 3,685 MiB, and tags timed out.

**Cause.** Reads of an archived version shared one replay of its span, but each tag, lease and base state decoded the
span again. Nothing limited the size of concurrent replays of different spans.

**Fix.** They all share the replay. Spans over 1 MiB are replayed 64 MiB at a time, or alone.

**Test.** The case `old_version_reads_exhaust_leader`: 235 MiB. No test shows the limit alone.

**Cost.** A tag of an archived version also reads its span's checkpoint and other segments. Unmeasured.
