# Leads of 16d2364

A model checked each suspicion against the journal, the code or real processes.

| Lead | Result |
|---|---|
| One of two concurrent registrations deletes the other's fence | Refuted. The loser deletes only its own. With that gap, under both naming schemes, pylance 11, 14 and 15 could not commit, and a tag on the deleted version survived a deregistration. `test_loser_of_concurrent_registrations_leaves_the_table_fenced` keeps part of this. By its source, Lance probes from a version hint only on S3 Express, which was not tried |
| `force-admit` across a truncation of the history | Not reproduced. After 108 MB of keys, the survivor was the leader, or had stopped before or after them. A write with an older base version got `Conflict` on a written key and landed on another. Where the archive was ahead, both got `Expired` |
| An export adopts a losing registration's fence | [Fixed](bugs/export-adopts-stray-fence.md) |
| A late DELETE removes a newer object | Fixed for [a purge](bugs/late-purge.md) and [tags](bugs/late-tag-requests.md) |
| A crashed deregistration leaves a version hint | By reading, the hint is deleted before any manifest is written |
| `declare` fails after it has landed | By reading, its one later step fails with `OutcomeUnknown` |
| An unknown index version is misread | Not tried, as it needs a later Lance. Pennon asks Lance's own `index_details_are_row_addrs` |
| A tag's version, feed batches, a large miss | Fixed: [sessions](bugs/session-misses-shown-version.md), [batches](bugs/voter-memory-without-bound.md), [misses](bugs/large-miss-delays-large-hit.md) |
| 503, 307, the rate of deletions, the gateway's answers | Fixed: [store](bugs/store-throttle-and-redirect.md), [deletions](bugs/catalog-outage-reports.md), [gateway](bugs/gateway-listings-and-copies.md) |
| A cancelled read leaves the store marked as unresponsive | True by reading, until the next answer. A peer's read then starts a load that outlives it and clears the mark, so it costs one repeated read |
| Slow failovers | [Traced to syncs](bugs/slow-failover.md) |
| A node that left no log, a hung pylance commit, two collapses of the catalog benchmark | Not tried again |
| The systemd unit | `systemd-analyze verify` (252) accepts both instances. Its command ran three voters and a cache node with the files of `deploy/` and the documented certificates, changed in addresses, paths, bucket and budgets. It was not run under systemd, so its sandbox is untested |
