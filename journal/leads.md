# Leads

A model checked each suspicion against the journal, the code or real processes.

## Leads of 16d2364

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
| The guard of a dropped table races with an undrop or a deregistration | Refuted. With its PUT held until after an undrop, a deregistration or a second registration, the rows and tags stayed, and cleanup deleted the stray guard |
| Schema changes inside a gap of a cache node's feed | Refuted. A node was paused during swapped names, a cast, a column that was added again, a reverted change and a restore, until the catalog had truncated them. Its reads of each version then matched Lance's, and a write with an older base version got `Conflict` |
| A restore with 1,000 tags outlasts the command's timeout | It read their versions one at a time, and now reads eight |
| A cancelled read leaves the store marked as unresponsive | [Fixed](bugs/idle-store-counts-as-unresponsive.md) |
| Slow failovers | [Traced to syncs](bugs/slow-failover.md) |
| A node that left no log, a hung pylance commit, two collapses of the catalog benchmark | Not tried again |
| The systemd unit | `systemd-analyze verify` (252) accepts both instances. Its command ran three voters and a cache node with the files of `deploy/` and the documented certificates, changed in addresses, paths, bucket and budgets. It was not run under systemd, so its sandbox is untested |

## Leads of e69c5f1

| Lead | Result |
|---|---|
| A power loss drops the unsynced commit of a vote | Refuted. The vote itself is synced before it is granted. Leader ids are ordered by term and node, so it refuses the same leaders with or without that mark, and a restarted node campaigns in a new term. The mark is written before the leader's first entry, and until then is only in memory, so `kill -9` loses it as a power loss would. 120 kills of all voters, 1.2 to 2.2 s after that of the leader and with 150 ms syncs, lost none of 12,285 acknowledged appends and repeated no version. The simulation's `power-loss` and `random` also tear unsynced writes, and pass |
| The leadership alternates, a restart took 66 s, the last node's drain | Fixed: [leadership](bugs/leadership-alternates.md), [readiness](bugs/new-tables-delay-readiness.md), [drain](bugs/drain-of-last-node.md) |
| With a disk tier, the loss of a node makes the others refuse fetches | Not reproduced while both copies are warm: six kills in `node-replacement.toml`, with 600,000 rows and 4,000 fetches/s, failed no fetch. Of four later kills in the same two runs, three came before the previous node had refilled, and failed 134, 3,436 and 3,935 fetches as the store was read. Other work kept all 32 cores busy, so [warming paused](misses-and-warming.md#warming-order-and-pace) and took 50 s or more. Each run also had one burst, of 762 and of 42 fetches, that was refused for a slow disk while a node refilled. Other work shared that disk |
| A documented change of membership fails | Not reproduced. Under one writer, five voters were added and five removed, leaders included, a disk was replaced, an address changed, all nodes restarted and a cache node removed. None of 633 appends failed or was lost |
| A cache node that lags two name epochs | [Fixed](bugs/commit-spans-two-name-epochs.md) for a commit. Not reproduced for reads: a node that was paused through both epochs answered a waiting scan and take with the new rows. A pylance session that had read the old file [returns its rows](bugs/reused-lance-file-name.md), with or without a lag |
| A late placeholder in a deregistered directory | [Fixed](bugs/late-placeholder-below-head.md) for a table with versions. One that arrives after the catalog has forgotten the table stays, and replaces nothing |
| A tag name over 250 bytes on MinIO | With 251 or 255 bytes, the deregistration fails at once and names the tag's file. Writes go on, a drop purges the table, and the call succeeds after the tag's deletion. 250 bytes work |
| Snapshots and restores with admitted transaction ids | Not reproduced. Inserts and overwriting creates were repeated after snapshots, restarts, the replacement of each voter's disk, their expiry, a step back of the clocks and a restore. Each got its first outcome or `OutcomeUnknown`, and none landed twice |
| The repeat window at an offset under half a lifetime | [Fixed](bugs/small-clock-offset-shortens-repeats.md) |
| The barrier of a Lance 14 edit gives an index the wrong coverage | Not reproduced in 24 index builds across one |
| The planner counts deleted rows in a table's size | By reading, it breaks no promise. The manual defines the size as that of the head's files, and placement is a hint. Compaction rewrites a fragment at 70% deleted rows, or 10% once idle, so a nearly full cluster may omit second copies that would fit |
| Sliced Arrow data from other producers stores wrong values | Not reproduced with nested structs, lists and vectors from pyarrow readers, Polars, DuckDB, nanoarrow and arro3 (which itself fails to slice two of the five types). A stream whose top-level struct array is sliced, as nanoarrow can give, is refused by pyarrow with `InvalidInput` |
| pyarrow 15 or NumPy 1 changes values | Not reproduced. With NumPy 1.26 and pandas 2.2, 176 tests of inputs and conversion pass on pyarrow 19. On 15.0.0, 202 of a similar set pass, and 28 fail: their errors point to types and casts that it lacks, or a missing package |
| The repeat of a landed write gets `Unavailable` | [Fixed](bugs/unavailable-repeat-denies-landed-write.md) |
| Writes stall if the leader's only reachable cache node lacks the store | Reproduced, and [fixed](bugs/primary-without-store-stalls-jobs.md) |
| Two cache nodes without the store that reach different voters make the leadership alternate | Reproduced, and [fixed](bugs/primary-without-store-stalls-jobs.md) |
| A `CompositeOperation` skips the checks of a compaction plan after a restore | By its source, Lance 15 never builds one from a plan, and pylance cannot build one, so it was not run. The checks of repacked values and of new index segments now apply to it. Its `RemoveFragment` names only an id, so a compaction that a Rust caller builds has nothing to compare |
| An index without listed files escapes the check of file times | [Fixed](bugs/unlisted-index-files-outlive-restore.md) |
| `inspect_edit` reserves memory while it holds a reserved manifest | No deadlock, as the wait has a timeout, but a needless refusal: [fixed](bugs/old-lance-edit-after-large-transaction.md) |
| A cancelled or failed multipart completion | [Fixed](bugs/interrupted-multipart-completion.md) |
| The refusal of a transaction over 100 MiB has no test | It works: the case `oversized_lance_transaction` |
| pylance's `update` of a table with a packed full-zip struct in format 2.2 | Lance's own bug. Of 14 tables with packed structs, the update failed on 11, with an error of its decoder or encoder. It fails on plain tables of the same 11 schemas. The other three had the right rows |
| Other buffered streams hold permits while suspended | [Fixed](bugs/suspended-reads-hold-resources.md) in registrations and in reads of files |
| `create_table` or `version/create` is repeated in an outage or with another client's id; `Internal` or 413 answers a REST repeat | Reproduced for `version/create`, batches, 413 and 403, and [fixed](bugs/early-error-denies-rest-repeat.md). `Internal` was not provoked, and gets the same lookup. The native `create_table` takes no id |
| A fork copies a held lock of Python's import of `lance`, or of `parking_lot`'s global table | The first is reproduced, and [open](bugs/forked-child-hangs-in-lance-import.md). The second was not tried |
| After a forced admission, an undrop by the old table id fails, and nothing lists the new one | [Fixed](bugs/undrop-by-id-after-restore.md) |
| Row addresses exceed 2^53 in JSON | [Fixed](bugs/conflict-row-id-exceeds-json-number.md) |
| Repeated restores exhaust the fragment ids | Refuted. A skip stops where a renumbering is due. Tables that were 1,000 ids below that limit and below 2^30 were restored three times, and `get` and filtered scans stayed right. The first was renumbered, which dropped its BTREE index as documented |
| A repeated upsert omits its counts; writes wait for their timeout after a forced admission | Fixed: [counts](bugs/repeated-upsert-omits-counts.md), [the wait](bugs/forgotten-write-waits-for-timeout.md) |
| The feed, exports and checks of repeats load large deltas unreserved | [Fixed](bugs/unreserved-deltas.md) for the last two. The feed counts a delta only after its arrival, because a wait for memory would delay every table's `latest` reads. With deletes of 72 MB of keys, two nodes of 1 GiB that started at up to 949 MiB reached 987 MiB. A much smaller node than the writer's has the open `lance_transaction_larger_than_pool` |
| Tags, leases and scoped keys across a restore or a forced admission, with five voters | Not reproduced in five runs: a restore, one survivor behind the archive, two survivors, and three running voters with and without `--trust-disks`. Moved and deleted tags, the tagged rows after cleanup, six keys, two of them revoked, and the undrop from a dropped namespace were right. Leases ended unless the disks were trusted. Only the first two runs lost commits, which were not archived |
| A sole voter takes a last log segment that was truncated after its sync for a torn write | Reproduced in three runs: after ten acknowledged commits, the next write got version 2, not 12. The file alone cannot show the fault, because a crash can leave the same bytes. [Fixed](bugs/sole-voter-with-truncated-log.md) for archived commits, and [open](bugs/closed-table-serves-lost-commit.md) for later ones. No promise covers a rollback of every disk |
| A delete of 3,000,000 keys of 36 bytes gets no memory on a node of 1 GiB | [Fixed](bugs/delete-waits-for-own-message.md) |
| With the snapshots of all three voters corrupt, `force-admit` exits with 0 and the voters keep waiting | [Fixed](bugs/forced-admission-without-membership.md): the command fails, and names `pennon restore` |

## Leads of 504b1b1 and its fixes

| Lead | Result |
|---|---|
| A fault at each store request of the first start, upgrade, archive, restore, forced admission, registration, export, deregistration and purge | 722 trials with a kill, a refusal or a lost answer passed; in 17 the fault never fired. 437 more, with a second fault, showed [one outage](bugs/forced-admission-blocks-restore.md). Not run on MinIO |
| A node of 256 MiB peaked at 261 and 268 MiB with large rows, against 255 in one run of 504b1b1. Six readers of 15 MiB rows get 25% refusals, against none at a quarter of the throughput | Both reproduced, and open: [the peak](bugs/mixed-row-sizes-exceed-node.md), [the refusals](bugs/large-row-misses-are-refused.md) |
| The case `indirect_transfer_exceeds_bound` may miss its 2 s on a busy machine | Not reproduced. 18 runs at a load average of 58 on 32 cores took 1.3 to 1.5 s. The limit is the documented one, and stays |
| `describe()` waits once for 10 s in an outage of the whole store | By reading, it breaks no promise. The manual gives that time, and [a shorter one](bugs/lance-dataset-on-node-without-store.md) took a slow store for an outage |
| 5,000 concurrent asyncio appends of slices took 5.2 s, against 0.65 s at 16d2364 | It breaks no promise, and is left. A slice counts with its parent's buffers, so it is copied off the loop. In two runs on a busy machine, slices of 24 MB took 2.0 and 2.2 s, those of 40 KB 1.1 and 0.9 s, and every row landed |
| Recorded refusals quote names of any length | Reproduced, and [fixed](bugs/recorded-refusals-quote-long-names.md) |
| Writes stall for 13 to 35 s if the leader reaches only two cache nodes without the store (over 50 s before) | Seen by a model, and not traced |
| One merge failed with "the file does not exist" under faults | A stale plan gives that error: with a retention of 1 s, an overwrite and cleanup removed the sources of a delayed merge, and the table stayed right. With 1 h there was no error. A merge holds no lease, and the leader would refuse its output. A reading of cleanup found no way to delete a file of a retained version. The first run itself was not traced |
| A stuck cold merge delays other tables' | Reproduced, and [fixed](bugs/stalled-merge-delays-other-tables.md) |
| Lance commits wait for memory while they hold their message; null checks read without a limit on values | Fixed: [commits](bugs/lance-commits-wait-for-each-other.md), [null checks](bugs/null-check-exceeds-memory.md) |
| A node that can read the store but not write it stays primary | Reproduced, and [fixed](bugs/store-refuses-only-the-primary.md) |
| Cold scans get small misses refused | Not tried |
| A second restore under lagging clocks repeats the table ids of the first | Reproduced, and [fixed](bugs/second-restore-repeats-table-ids.md) |

## Leads of 7b5db64 and its fixes

| Lead | Result |
|---|---|
| After an upgrade during an interrupted restore, a declaration succeeds and blocks the restore's repeat | [Fixed](recovery.md): the log had no record of the takeover |
| With one voter down and the leader's wall clock stepping ten times a second, commits wait for 20 s. One was backdated by 3.75 s | Both reproduced, and [fixed](bugs/wall-clock-step-confirms-monotonic-jump.md#a-wall-clock-that-keeps-stepping) |
| Before its credentials' refresh, a Lance session that holds a dropped table gets 403 when it creates that name again | Seen by a model, and left |
| A pylance append finds no version because of a rename or a drop that is then undone | Not reproduced, on 37f4610 or later, with the change before and after `version/list`. After a drop the gateway refuses the listing or the manifest, and the append fails. After a rename it lands as an append |
| A shared session's commit clears another thread's expired manifest | Reproduced on 37f4610, which lost all earlier rows, and [fixed](bugs/late-create-overwrites-table.md) |
| An overwrite misses properties that are declared during its upload | Reproduced, also for a plain create, and [fixed](bugs/slow-overwrite-loses-retention-and-key.md) |
| A gateway listing omits a head that has just expired | By reading, it did if the head was replaced and expired before its manifest was generated, and Lance would then open an older, tagged version as the latest. Such a first page now fails with 503, which clients retry. It was not provoked |
| `retain_version` loses its lease in a long outage | [Fixed](bugs/lease-expires-in-outage.md) |
| Skewed key sizes, or concurrent ranges of a repack, exceed their reservation; the log's queue holds very long lines | Not tried |
| A slow or failing LIST stops a sole voter, as during `add-voter` | Reproduced and [fixed](recovery.md) for the first table. After a restart, commits still wait for one LIST. `add-voter` was not run |

## After zones, key shards and search

- `large-table.toml` had a p99 of 6.8 ms in 50 s at 146fe1b3, and 48 ms in 80 s at 553c9389, with 14 degraded seconds from 11 s after the node's return. One run each, and not traced.
  It did not recur in three later runs: see [refills.md](refills.md#the-large-table-from-disk).
- After `benchmarks/large_table.py --edit-share 1`, the refill of the writing node has a fetch p99 of 469 ms: see [range-merges.md](range-merges.md#results). Its upserted keys may lack their runs.

## Logic that is written twice

Of the 29 runs of six similar lines that were added from 1e19ebe2 to b5edf9dc, none is a copy: they are constants, imports and signatures. A model found these among shorter runs and by name.

| Logic | Where |
|---|---|
| Read a write's keys, measure them and lock them | `commit_queued_edit` in `write/queued_edits.rs`, and `merge_and_commit` in `write/merge.rs` |
| Whether a write may be queued, by `MAX_QUEUED_ROW_COUNT` | `write/queued_edits.rs` and `write/insert.rs` |
| The list of commands that only a cache node sends | `cluster/audit.rs` and `api/authorize.rs`. A new one that the first lacks is logged as `run_command` |
| Print a phase's figures, and sum the nodes' CPU time | `report` and `read_cpu_s` in `benchmarks/large_table.py`, `vector_search.py`, `key_index.py` and `many_tables.py` |
| `keep_row_addresses` | `tests/rows.py` and `tests/cases/support/lance_clients.py`, on purpose: the cases share no code with the other tests |
| The set-up of a cluster and a namespace | The cases `rollback_of_finalized_upgrade_hides_archive` and `handle_that_creates_by_uri_cannot_commit`, and several older ones |

## After the runs on separate machines

- `zone-loss.toml` stalled in seconds 93 and 94 in two of three runs at 9b52a25b. [Two traced runs](zone-loss.md#full-runs) did not, also when the returned nodes became warm in second 93.
- The leader gave way at a zone's return on separate machines, and in no run in network namespaces.
- The node of a shard admits every request of another shard's node, however slow its disk is. Those then wait for 1 s and load whole extents from the store.
- 3 billion rows ran only from RAM, and only with consecutive keys.
- In [one cut of a zone](separate-machines.md#full-rows-after-the-fixes), three survivors lacked rows of the hottest large tables for up to a minute.
- With no fault, 15 nodes wrote 210 to 710 MB/s to their disks, far more than the commits need. The copies were not classified.
- `renewed_tables` was added within protocol 11, which no release has. A cache node must not follow a leader of a development build before f24fe181: its `latest` would be stale.
