# A recovery never reuses a version number

**Problem.** A restore continued each table at its last archived version, so later commits took the numbers of lost ones. A Lance
transaction or plan names its table only by a read version. Four cases showed a dropped column or a wrong index, and two attempts to
recognize such commits failed: see [prepared transactions](bugs/prepared-transaction-outlives-restore.md) and
[index plans](bugs/index-plan-outlives-restore.md).

**Decision.** A recovery adds one version with the contents of the head, a million higher for each step (`core/version_gaps.rs`). Lance opens
a transaction's read version before it commits, so it now fails by itself. The server also refuses a lost base version, and a deletion
file or an index segment that records one, because those can be committed through a handle at the latest version.

## The number

| Option | Result |
|---|---|
| `incarnation << 40` | Rejected by reasoning. A registered table may already be above it, as one from another cluster is. So may `next_row_id`, once addresses become stable row ids |
| The next multiple of 2^40 | Rejected. A table just below a multiple may have passed it in the lost log |
| Add 10^12 for each incarnation since the table's last gap | Built first. It needs no bound, but Lance allocates 8 bytes for each skipped number, and two checkers that loop over version numbers took all of a machine's 125 GB |
| Add a million for each incarnation since the restored object's, and let no table get that far ahead of the archive | Chosen (`archive_lead.rs`). It passes a lost recovery too, whatever the table started from. Archives start after 48 MiB of commits anyway, so only a failing archive reaches the bound. Format 5 had no bound, so its archives keep 10^12 |

The step is decimal, so version 12 becomes 1,000,012. One step for each recovery is enough as long as no commit lands before the recovered
state is archived. Stable row ids skip 10^12, and 9,000 steps stay below 2^53. Fragment ids have only 32 bits and skip 2^22.

A lost row address can therefore recur, which was listed as a wrong answer. It is none: a take and a delete of such a table are refused without a version
(`docs/writes.md`), since a Lance compaction changes addresses too, and a lost version is refused. A bound on fragment ids was not built, because one Lance commit may reserve billions.

## The representation

| Option | Result |
|---|---|
| A delta that crosses the gap | Not built. The delta log, its filters, the row locator and the feed all index by version |
| The new version starts a history and an archive span | Chosen. A recovery gives each table a new id, so no cache node or feed sees both sides |

`TableState` lists its gaps. What had to learn them: the listing of versions, the retention of the last surviving version and its excerpt,
cleanup's scan of deltas, the conflict floor, the search for a row's insertion, and the export's check for a fork. That check took every
foreign manifest below the head for a registered one, which would now include the whole gap.

The earlier prototype refused a write on the last surviving version. That version has the rows of the new one, so it is a valid base.

## What was removed, and what was not

No restore writes `_pennon/last-restore` any more, so file times refuse nothing in a table whose gaps show every loss. The comparison of a repack's values
is gone, with its cache of verified ranges and its background checks. It had caused five outages or refusals of its own.

A restore under format 5 or older did reuse numbers, and a transaction from before it may be committed after the upgrade. Two attempts to
[recognize a plan](bugs/index-plan-outlives-restore.md) of such a number failed, and a [column drop](bugs/prepared-transaction-outlives-restore.md) cannot be recognized. Only a gap at the upgrade would fail
them, together with every valid commit from before it. It would have to be 10^12, since format 5 did not bound its losses, and would give a new id to each table of every cluster that was ever restored. It was not built:
a step of that size can exhaust a client's memory, as below. So where the old marker exists, the check of file times stays. A repack of a
fragment from before that restore is refused there, which is stricter than the comparison was. A rewrite of the fragment is not.

## Tables without the gap

Three kinds of table lack the gap of a recovery: a declared one with no surviving version, because Lance creates only version 1; one
whose registration was lost and is repeated; and one that is deregistered and registered again, which forgets its gaps. With the marker
gone, an index segment of a lost version landed in each. In the first two, which repeat version numbers, a repack plan restored lost values.

| Option | Result |
|---|---|
| A new location for the declared table, and an archive object before a registered table's first commit | Not built. It would not cover the third kind, nor the registration of a lost table's export |
| Write the marker at each recovery | Rejected. It cannot be told from the old one, so every restored table would refuse valid edits and repacks again |
| The table records its `adoption_incarnation`, and files are compared with the time of that incarnation's object | Chosen. It covers all three, adds no store request to a recovery or a registration, and outlives later recoveries. A node asks for the time once for each such table |

A repack's files are new, so a table that `may_repeat_versions` refuses every repack. A registration sets that only in a recovered
cluster, and only if the directory was read-only, since a writable one has no later version in any catalog.

File times cannot refuse a transaction that names no file, such as the deletion of a whole fragment. The first two kinds needed more:

| Option | Result |
|---|---|
| A gap after the first new version | Not built. No feed or row index can cross a gap, and a new table id would end the creator's handle |
| Refuse such transactions in these tables | Rejected. Ordinary deletes would fail for good |
| Archive every first version before its acknowledgement | Rejected. Each Lance create would take an archive, and readers see a version before it is acknowledged |
| A registered table's first commit waits for an archive, and so does the second of a table whose declaration may be archived without a version | Chosen. Only version 1 can then recur. A table that is declared and written between two archives waits for nothing, since it survives with versions or not at all |
| The catalog adds a version 2 without a transaction to a restored declaration | Chosen for version 1. A transaction of the lost version 1 equals one of the new, so both must fail. The creator's own handle fails too, until it opens the table again |

The first attempt delayed the renumbering that follows a registration by up to 2 s, which five tests showed. It now waits for its archive.
It also took any archive since a declaration for one that lacks version 1. A leader without the store always has one running, so it refused the second commit
of every new table, which the simulation's `link-partitions` showed (seeds 497, 513 and 521). The leader now records the declarations that its copies really hold.

The export of a table whose creation was lost was the last way to repeat versions at one location. A registration of a read-only directory at a default location now writes its fence one
step above the export, which no direct writer can follow anyway. That needs no incarnation, so it also holds in a new cluster on the same bucket (`edit_of_lost_table_lands_on_its_export`).

## A Lance commit across the gap

Lance 15 collects every missing number between a commit's read version and the head in a vector, which is 8 MB for one step. Before that,
it lists the newer versions and reads the transaction of each. `versions()` sends the same listing, but reads no transaction.

| Option | Result |
|---|---|
| The added version has no transaction | Chosen. Lance fails before the loop, through any handle. A commit from that version or a later one does not read it. The message is Lance's, and calls it an internal error |
| It names a transaction file, whose GET fails with our message | Rejected by reasoning. `get_transactions()` would fail too |
| Its transaction conflicts with every operation | Rejected from the source. Lance checks conflicts after the loop |
| Refuse the listing's page after the gap, if the handle has opened an earlier version and has an uncommitted upload | Chosen only where the added version or a later one has expired, since `versions()` on such a handle fails once too |
| Refuse that page without an upload | Rejected by reasoning. It would break `versions()` after time travel |
| Retain the added version for as long as an earlier one is retained | Not built. It changes the catalog's retention, and would replace the refusal of the listing |

If the added version has expired and the handle has uploaded nothing, Lance does collect the numbers. That exhausted the client at 10^12
(`fileless_commit_across_expired_gap_exhausts_client`), and still would after the restore of an archive of format 5.

## Limits

- A table whose creation is lost can be created again under its name. Lance creates only version 1, and a fragment deletion or a column drop holds nothing but its read version and
  ids that the new table repeats. One from the lost table is therefore the same message as a valid one, and its handle is that of the new table. No server can refuse one and accept the other.
  It lands after a drop too, and in plain Lance.
- A deregistration forgets `may_repeat_versions`. A cluster that reuses the bucket without a restore has incarnation 0, and checks neither.

**Tests.** The cases `recovery_skips_lost_versions`, `commit_across_version_gap_exhausts_client`, `lost_first_versions_are_reused`, `fileless_edit_of_lost_first_version_lands`, `index_of_lost_version_outlives_gaps` and
`repack_plan_of_lost_first_versions_lands`, and the simulation's `recoveries` scenario with the `reuse` checker.
