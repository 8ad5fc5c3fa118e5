# Reads of old versions stopped commits

**Found by:** a model testing Lance clients.

**Symptom:** 4,000 descriptions of one tagged version made other tables' commits time out, and `versions()`
over 6,000 archived versions was slow.

**Cause:** For each query the leader decoded a segment to check retention, and replayed a span on its session
threads. The queries held the permits that commits need.

**Fix:** The leader caches replayed spans and segments' timestamps, and builds a state off its session
threads. A cache node shares one query among concurrent readers, and sends at most 32 at a time.

**Tests:** The cases `old_version_reads_stop_commits`, whose slowest commit took 0.2 s, and
`versions_listing_slow`.

**Cost:** About 68 MiB on the leader, or two spans if they are larger.
