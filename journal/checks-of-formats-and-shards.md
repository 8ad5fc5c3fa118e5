# Independent test of the tagged encoding, the converter and range shards

A model that wrote none of the code made these checks. All runs used commit 1a14dcab as separate processes, on a 32-core VM whose load average was 15 to 300. No run lost confirmed data or
gave a wrong answer. One request exceeds the memory budget.

## Find: a 22-byte request exceeds a node's memory

A native `ADMINISTER` request with a read-only key took a cache node with `memory_bytes` of 128 MiB to 822 and 820 MiB. The control,
with a run of one row, peaked at 62 MiB. `AdminRequest::Execute` can hold `Command::RegisterTable`, and `deleted_runs::deserialize`
expands each run of its deltas before the command is authorized. The test's run has 50 million rows; the field allows 2^32 - 1 rows of 16
bytes for each run. `request_decoding.rs` counts a packed field as one item. 37f4610 has the same expansion, by its source. Only nodes may
send that variant, so a cache node can refuse it before decoding. No released client sends such a request. (`small_request_exceeds_memory`)

The fix refuses every packed field and every registration while a client's message is decoded, whatever the request's type. Refusing the one variant would have
left the next such field open. A list of empty strings also grew 24 times and was held until the reply, so that growth is now reserved before the decoding.

## Reading

| Subject | Result |
|---|---|
| Every field and variant name of `pennon-legacy`, compared with today's types by a script | No name is missing or misspelled, and each field of format 6 has a default. The `since` versions agree with the removed attributes in the parts of the diff that were read |
| `Duration`, `Range`, `u128` and `Option<Option>` in serialized types of all service crates | None is unpacked in a CBOR value |
| Tuple lengths and empty bodies, from a listing of the callers of `encode_message` and `decode_message` | No disagreement seen. Not every pair was traced |
| Consumers of a compaction with several outputs, and of empty records | None misreads them. `index_coverage.rs` drops an index build's coverage of such a merge, which costs a rebuild |

## Upgrade from 37f4610

A script writes edited, registered, deregistered, dropped, undropped, overwritten, renamed and declared tables, with tags,
leases, keys, three kinds of index, schema changes and a Lance restore, both in a Raft snapshot and in the log. It kills the upgrade five times, 0.3
to 2.5 s after the start. The second run starts from a catalog that 37f4610 had restored.

| State | Of 877 answers in each of two runs |
|---|---|
| Upgraded | All equal. 57 and 38 repeated transaction ids got their earlier outcomes, and the leases could be renewed |
| After a new snapshot, a wiped voter and a restart | All equal |
| Restored from an archive of both formats, and from one of format 5 | Equal but for `manifestSize` of some tags, by up to 10 bytes |

A manifest holds values that derive from the table id, which a restore changes, also in 37f4610. A deletion file's id is one such varint.
A difference of 3 bytes in twice-restored tables without deletions was not traced.

Another upgraded 3.3 million rows in two block shards, with warm disk tiers. They became 63 range shards, and 634 rounds
of upserts and fetches were right. So were 90 takes by address from a sharded, registered table without stable row ids.

## Shards

A script compares native and REST `take` and `get`, pinned and latest, and Lance scans and indexed filters with a model. It uses six cache
nodes in three zones, and a table of 90 to 250 MB. Seven runs checked 14.9 million rows under 115 faults: 20 kills, 32 wipes, 24 zone kills, 19 pauses and
20 drains. Six runs included a restore, and three a backfill and an undrop, of which two also had a Lance restore and a Lance compaction. One run ended
early on an error of the script. The script has no self-test, and omits the keys of failed Lance writes (at most 150 in a run).

Merges with several outputs are rare under heavy load, because the shards become too many for a cut. The two runs with wide rows and a light load had 30 of
them, with up to 45 outputs.

## The earlier checkers and cases

| Program, seed 70213, 200 s | Writes | Reads | Faults | Violations |
|---|---|---|---|---|
| `history_check.py` | 18,740 | 30,289 | 14 | 0 |
| `promise_check.py` | 21,417 | 80,982 | 17 | 0 |
| `edit_check.py` | 22,419 | 37,350 | 16 | 0 |

The last two are outdated: they iterate over every number up to the head, which is above 10^12 after their restore. The first of them used all
125 GB of the machine. Their records were checked by copies that subtract the gap and treat the restore's empty version as a compaction. The copies
detected 7 of 7 and 9 of 9 planted corruptions.

Of the 161 cases in `loss`, `integrity` and `safety`, 157 pass. `reused_lance_file_name_is_stale` takes 21 minutes, and was stopped before it gave a result.
`dollar_name_drops_other_table` fails, as on 37f4610. `idle_runtime_expires_new_writes` and `rust_batch_schema_is_ignored` build Rust programs, and
have no result. No case was outdated by a decided change, or failed from load.

## Leads

- **The shard count follows the smallest momentary capacity.** One node's cache capacity fell from 245 to 67 MiB under writes, while the
  others kept over 250. With no fault, a table of about 250 MB went from 27 to 205 shards in 50 s, and to 433 after a restore. Idle, 200 MB had 23.
  With light writes it had 38 to 122. The same run had 720 fragments after 1,300 commits and 14 merges, which a lack of CPU may explain.
- `PrefetchRequest` and the index requests have `deny_unknown_fields`, so an older node would refuse a field that a later release adds.
- Nodes that were killed with a disk tier logged "checksum mismatch" 14 and 23 times in two runs. The answers were right.
- Not tried: stored data of formats 1 to 4, a sharded table without a primary key or with renumbered fragments, rows larger than an extent on a
  sharded table, and messages near a size limit, which CBOR enlarges.
