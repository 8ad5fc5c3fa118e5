# A recovery never reuses a version number

**Problem.** A restore continued each table at its last archived version, so later commits took the numbers of lost ones. A Lance
transaction or plan names its table only by a read version. Four cases showed a dropped column or a wrong index, and two attempts to
recognize such commits failed: see [prepared transactions](bugs/prepared-transaction-outlives-restore.md) and
[index plans](bugs/index-plan-outlives-restore.md).

**Decision.** A recovery adds one version with the contents of the head, 10^12 higher for each step (`core/version_gaps.rs`). Lance opens
a transaction's read version before it commits, so it now fails by itself. The server also refuses a lost base version, and a deletion
file or an index segment that records one, because those can be committed through a handle at the latest version.

## The number

| Option | Result |
|---|---|
| `incarnation << 40` | Rejected by reasoning. A registered table may already be above it, as one from another cluster is. So may `next_row_id`, once addresses become stable row ids |
| The next multiple of 2^40 | Rejected. A table just below a multiple may have passed it in the lost log |
| Add a step for each incarnation since the table's last gap | Chosen. It passes a lost recovery too, whatever the table started from |

The step is decimal, so version 12 becomes 1,000,000,000,012, and 9,000 steps stay below 2^53. One step for each recovery is enough as long
as no commit lands before the recovered state is archived. Stable row ids take the same step. Fragment ids have only 32 bits and skip
2^22, which is 14 minutes at 5,000 fragments a second. So without stable row ids, an archive that lags by more fragments than that can
still lead to a reused row address.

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

A restore under format 5 or older did reuse numbers, and a transaction from before it may be committed after the upgrade. A gap at the
upgrade would not help, since the reused numbers precede it. So where the old marker exists, the check of file times stays. A repack of a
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

## A Lance commit across the gap

Lance 15 collects every missing number between a commit's read version and the head in a vector, which is 8 TB for one step. Before that,
it lists the newer versions and reads the transaction of each. `versions()` sends the same listing, but reads no transaction.

| Option | Result |
|---|---|
| The added version has no transaction | Chosen. Lance fails before the loop, through any handle. A commit from that version or a later one does not read it. The message is Lance's, and calls it an internal error |
| It names a transaction file, whose GET fails with our message | Rejected by reasoning. `get_transactions()` would fail too |
| Its transaction conflicts with every operation | Rejected from the source. Lance checks conflicts after the loop |
| Refuse the listing's page after the gap, if the handle has opened an earlier version and has an uncommitted upload | Chosen only where the added version or a later one has expired, since `versions()` on such a handle fails once too |
| Refuse that page without an upload | Rejected by reasoning. It would break `versions()` after time travel |
| Retain the added version for as long as an earlier one is retained | Not built. It changes the catalog's retention, and would replace the refusal of the listing |
| Bound each table's unarchived versions in the state machine, say to 2^20, and skip only that many | Not tried. Lance's vector would be 8 MB, and programs that loop over version numbers would finish |

So a commit from a tagged version still exhausts the client if the added version has expired and the handle has uploaded nothing, as with
a prepared transaction: `fileless_commit_across_expired_gap_exhausts_client`. From the source, so does one whose handle the node has
evicted, and one in a deregistered directory that has a version before the gap but not the added one.

## Limits

- In a table that repeats version numbers, a fragment's deletion, a column drop or an index plan of a lost version is not recognized,
  as under format 5 (`fileless_edit_of_lost_first_version_lands`). The first two name no file, so only skipped numbers would refuse them.
- A deregistration forgets `may_repeat_versions`. A cluster that reuses the bucket without a restore has incarnation 0, and checks neither.

**Tests.** The cases `recovery_skips_lost_versions`, `commit_across_version_gap_exhausts_client`, `lost_first_versions_are_reused`, `index_of_lost_version_outlives_gaps` and
`repack_plan_of_lost_first_versions_lands`, and the simulation's `recoveries` scenario with the `reuse` checker.
