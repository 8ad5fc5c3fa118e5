# Reviews of changed tests

A model that did not write these changes reviewed them. The runs were on a busy 32-core machine.

| Change | Verdict | Now |
|---|---|---|
| 5378dce: every 20th row | Weaker | Every row is read again |
| 6127ae6: two nodes instead of three | Weaker, and it hid a bug | Restored, and the planner is fixed |
| 9092fcd: no leak assertion | Weaker | The exact set of remaining objects |
| 276bf63: disk reads | Weaker: the new assertion could not fail | A part must be on the disk only |
| 276bf63: the bench's verdict | Justified, with one gap | The test applies the threshold itself |
| ecde6e9: a retry of `add_columns` | Weaker, and it hid a bug | The bug is open, with an expected failure |
| 6490a60, 223ffb5: foreign directories | Weaker, and they hid a bug | No exemption, and recovery is fixed |
| d40a31d: 1,100 stalled misses | Weaker | 1,000 |

## 5378dce

`test_rows_that_only_the_primary_loaded_reach_the_second_copy` compared 2,000 of 40,000 rows, and lost its large
fetch. The original, run unchanged, times out after 90 s, and there the test is wrong: a fetch of 128 rows or
more is cached as a scan, as documented, and live bytes exclude scans. Both nodes had written 40.5 MB or more
and had 0 live bytes. The second node had also warmed 0 bytes and read nothing from the store, which fits a
hedged fetch that loaded the rows from the primary.

The test now has three variants: the sparse fetches, every row in small fetches with the original assertions,
and the original single fetch with written bytes as its metric. Each then stops the primary, reads every row,
and requires that the second copy loaded nothing from the store for that. All passed 6 of 6 runs.

## 6127ae6

On two nodes every table is on both, so the test no longer covered a node that holds only some tables, or any
move. The three-node variant, with its original bound, failed 5 of 12 runs, because the planner
[moved new tables back and forth](bugs/new-tables-repeat-a-node-pair.md). After the fix it passed 60 of 60. The
two-node variant stays too, since its bound of 0 bytes is stricter.

## 9092fcd

`test_failed_deregistration_is_fenced_cleaned_up_and_not_trusted` had required that two objects remain in
`data/` and `_versions/`. The commit rightly keeps the tagged version's manifest and file too, but the test then
only waited for one manifest's deletion, so a leaked data file would have passed. It now requires exactly the
four keys of the last export and of the tagged version.

## 276bf63

`split_extents_are_read_back_from_the_disk` replaced `disk_read_count > 0` with a bound on `memory_live_bytes`.
The test loads its rows as a scan, so that value was 0 in 6 of 6 runs, with 26 to 28 MB in use. The original is
wrong too: parts are read as whole extents, which the count excludes, and it was 0 in the same runs, after 15
evictions. The test now requires that a part's lookup is `OnDisk` before it reads all rows with no store read.

`missed_limit_and_unknown_key_fail_the_command` accepts `DISTURBED` in place of `FAIL`. That is the documented
verdict when the hypervisor takes over half a core, so the original depended on its host. But the test trusted
the report's own `is_disturbed`. It now compares the measured `stolen_cores` with 0.5.

The commit's change to `staging.rs` adds a wait for the committed clock and removes no assertion.

## ecde6e9

The retry hid that [a null column conflicts with every row write](bugs/null-column-beside-writers.md). A fix
passed the test without the retry, but lost values and is reverted. So the retry stays, and the test checks only
that the writers keep working. The case `add_null_column_beside_writers` makes single calls, as an expected failure.

## 6490a60 and 223ffb5

The checker accepted a voter on a foreign directory after any corruption, if the directory had no snapshot. The
stated reason, that corruption can destroy every record of the cluster id, does not hold: the marker survives,
and [recovery did not read it](bugs/foreign-directory-without-log.md). Both commits are reverted. The 300 seeds
of `random` pass even without the fix, so a new Raft test shows the bug: it failed with "node 1 is admitted".

## d40a31d

750a646 had raised the limit on misses by a quarter, to 1,024 of the test's fetches, and the test was raised to
match. 5ee49d2 restored the limit of 819 but left the test, which would have passed that regression again. With
1,000 fetches it passed 6 of 6 runs.
