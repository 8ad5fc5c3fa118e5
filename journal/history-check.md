# The black-box history check

## Problem

The simulation covers the catalog, but not the cache nodes, the store, compaction or real sockets.
The promises had to be checked from outside, under faults, for ten minutes at a time.

## Choices

- **No search for a linearization.** The plan was porcupine. But each answer names its version, so
  the order is given, and linearizability reduces to comparing versions with start and end times. The
  check is O(n log n).
- **The version list settles unknown outcomes.** It names each version's transaction id. Without it,
  one lost reply would exclude the contended keys from every later check.
- **Many requests bypass the client library.** It avoids slow and isolated nodes, which are the ones
  that could be wrong.
- **Each acknowledgement is followed at once by a read through a random node.** A node without the
  barrier is only milliseconds behind.

## Does it find bugs?

Unit tests plant a violation of each promise in a record. I also planted bugs in a private build:

| Bug | Run | Found |
|---|---|---|
| `latest` skips the read barrier | 8 s, no faults | 88 stale reads and 13 regressions. `bench run` found 27 and 11 in 8 s |
| The catalog forgets transaction ids | 8 s, no faults | 192 repeats or rejected commits that landed, and 26 other violations |
| Cleanup ignores tags and leases | 70 s, caches wiped | 177 unreadable retained versions |

## What the first versions missed

- **Cleanup never ran.** The first run passed with a 3 s retention and no expired read: files outlive
  their versions by twice the transaction lifetime, 240 s. Local runs now shorten that lifetime, and
  the report counts deleted objects and expired reads.
- **My tuning hid a real bug.** I shortened the cache nodes' `history_s` along with it. A run on
  separate machines kept the default, and found that a read of an expired version that a node still
  remembered failed with the store's `NotFound`, URL included. Local runs keep the default now.
- **The minority promise was checked once in 92 faults.** Closed-loop writers were all waiting for
  commits that had started before the fault. Each fault now starts 12 writes of its own.
- **A false alarm from a reused port.** One run had 449 `Unauthenticated` errors within 0.6 s. While a
  cache node was down, a catalog node answered on its port. None of that run did, so I infer one
  of another cluster on the same machine.
  A local cluster now reserves its ports for as long as it exists.

## A tagged version that lost a file

At 4c6bca7, two runs on separate machines each had one read of a tagged or leased version fail with
`Internal`. No data was lost. The head index holds 125 s of versions, and locates an unchanged row in the
newest compaction's file. With a transaction lifetime of 20 s, cleanup deleted such a file sooner than that,
and a cache miss then failed. A read that misses a file now builds an index from the version's own state.
With `--transaction-lifetime-s 5`, 3 of 12 local runs failed before the fix. After it, 0 of 8 did, and 164b02b
passed 600 s on separate machines with 33 faults, 288,926 commits and 1.08 million reads.

4c6bca7 passed two local runs of 300 s, 30,000 random seeds and 600 seeds of each other scenario.
With `--url` the check cannot test the minority promise, so a separate probe did: in 21 periods without a
majority, none of 155 commits and 616 `latest` reads succeeded.

## A full disk

The tests need no privileges, so they do not fill a disk. I did it once outside them, with each
catalog node and one cache node on its own tmpfs. The leader and the cache node were filled for
12 s, and then all three voters. Catalog nodes exited with the error and caught up after a restart;
the cache node logged it and kept serving. 13,665 commits gave no violation.

## The independent checks after the speed work

Two checks that share no code with the project ran for 300 s a seed, each on an 8-core VM.

| Commit | Check of the promises | Check of edits, seeds 11 to 13 |
|---|---|---|
| 00afe38 | Seeds 1 to 3 pass | All fail: 10 rejections named the wrong cause |
| 424a1e0 | Seeds 2 and 3 pass. Seed 1 reports 22 wrong answers | All pass |
| 039bc7b | Seeds 1 to 4 pass | Seed 12 passes. Seed 11 reports 51 wrong answers, and seed 13 an internal error |
| 34ba2f8, both checks on one VM | Seed 1 passes | Seed 12 reports 3 wrong errors, and a cache node that did not start |
| 9850c3a | Seeds 1 and 2 pass | All pass |

The 3 wrong errors were a fault: the copy of a write that a drop had refused got `InvalidInput` after the undrop,
and not its first outcome. The node that did not start left no log. A port taken by the other check is a guess.

The 10 rejections were faults of the product. A write that a drop had rejected became a `Conflict` after an
undrop, and a conflict named a row's newest commit although that was under another key. The other reports
are faults of the checks:

| Report | Cause |
|---|---|
| 22 wrong answers | An upsert began 6 ms after `add_columns` and omitted the new column, which kept its value as documented. The check expects a computed value |
| 51 wrong answers | A delete named the right row id just after a restore. The model had forgotten that id at the restore, and kept the row. With that one id accepted, the same record has no violation |
| Internal error | pylance's own wording for a connection that closed in mid-request |
