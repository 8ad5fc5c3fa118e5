# Rolling upgrades

## Problem

[Tagged formats](tagged-formats.md) let two releases read each other's values, but a leader wrote its own newest version at once. The first
upgraded leader would have stopped the other voters, and no rollback was possible.

## Options

| Option | Result |
|---|---|
| A new replicated field, set by a new record | Not built. The log entry, the snapshot and the archive block would each need a second version number, for the previous release to refuse them |
| **The log's format version is the cluster version** | It was already replicated, selected the apply rules, and was checked in all three headers. Writers take it from the state, and finalizing logs one empty entry of the next version |

The release of each node is not replicated. The leader asks the voters, and has the cache nodes' heartbeats. A node that is down therefore
prevents a finalization, which is intended: it might come back with the previous release.

## The test needs a second build

| Option | Result |
|---|---|
| A variable that makes one binary pose as older | Not built: it would still know the new record, so it could not fail to decode it |
| A cargo feature | Not built: a tag is a position, so a conditional variant shifts every variant that is added after it |
| A patch file | Not built: each change near its lines would break it |
| **Nine files changed by patterns in a copy of the source** | Another workspace version gives the crates other hashes, so it shares the third-party crates of the release build |

## Not done

- Nothing checks that a new record or field of the state is gated by the cluster version. `format_compatibility` checks only that it can be decoded.
- A command's digest still covers its fields, so a command may gain none.
- Old log entries still replay under their own rules in the state machine.

## The benchmark

`tests/upgrade_benchmark.py` with `duration_s=115`: 27 restarts of 3 voters and 6 cache nodes, 2 s apart, under 3,500 fetches and 300 commits a second. All processes
shared 8 cores of a machine that was compiling on its other 24. One run each. Neither had a failed request or a violation.

| Data on | Fetch p99, ms | Slowest fetch, ms | Degraded seconds |
|---|---|---|---|
| The disk of the builds | 11.8 | 212 | 7, with up to 31% late |
| tmpfs | 3.8 | 32 | 2, with 1% and 2% late |

The target is none, and the benchmark now fails at one. [The traces](planned-stops.md) did not tie the late fetches to the restarts. A run at `fcecf117`, with the same binary for both releases and a test suite on the same cores,
had 86, some of them before the first restart, and its load generator waited for a core ten times as long as in the traced run. It needs a run on an idle machine.
