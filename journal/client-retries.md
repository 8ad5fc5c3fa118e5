# Hedges, retries and reconnection in the client

## Problem

Three faults showed in runs of `hubline.toml` and `hot-table-writers.toml`:

- One mean latency set the hedge delay of every fetch. A `latest` fetch also waits for a barrier, so
  healthy ones used up the budget of 1 in 20, which the retries after `Overloaded` shared.
- Each refused write repeated by itself, at least four times a second. A node's work of refusing
  grew with the backlog, and a table that fell behind never caught up.
- When a node returned, the workers opened 13,000 connections to it at once.

## Hedges

Pinned and `latest` fetches each have a mean and a budget, and retries have a third budget.

| Choice | Why |
|---|---|
| A hedge reads only the cache | The hedge of a miss would miss too, and double the store's reads. Leaving misses out of the mean does not prevent that, since the client learns of a miss only with the answer. After 400 ms a hedge may load, in case the first node cannot reach the store |
| A hedge that wins promptly is refunded | A burst of 100 lasts 20 ms against a stalled node at Hubline's rate. A prompt answer shows that the other node has room |
| A retry after `Overloaded` that another node answers is refunded | On 15 machines, two with slow disks refused 5 to 15% of all fetches. The other copies can take those |
| Other hedges are limited to 1 in 100, and the delay grows fourfold as the budget drains | See below |
| Each burst is 100 | With 200 for hedges and 200 for retries, an overloaded cluster got 1,400 attempts for 1,000 fetches, where the test allows 1,200 |

The first version kept the limit of 1 in 20, and it was worse than no hedging. On an 8-core VM with
6 cores busy, at 36,000 fetches/s and 700 commits/s, alternating:

| Hedging | Fetches hedged | p99 ms |
|---|---|---|
| Off | 0 | 22.1, 21.4, 15.7 |
| 1 in 20 | 6.7%, 4.4%, 4.1% | 40.7, 20.9, 23.6 |

When the tail is a wait for a CPU, both replicas wait, and a hedge adds to the cause. Twice the mean
is also near the 90th percentile, so the budget went to fetches that were hardly late. The present
limits were not timed against no hedging. Tests with scripted nodes cover a stalled replica.

## Writes

A budget that fails the write, as for fetches, does not help: its caller repeats it. So each client
has a window of writes in flight for each node. It is unlimited until a refusal, then shrinks to 70%
once for each round of refusals, and grows with each answer. The backlog waits unsent, in order. A
refused write keeps its slot during its delay, and then queues again, so that one table cannot block
the others. Its gain was not measured apart from the server's changes.

## Reconnection

A client reopens a returned node's connections one at a time, 1 ms apart, and reads use only the open
ones. Avoiding the node until all are open is simpler, but after every node restarts there would
be no healthy node for seconds, and each slow fetch would fail over. This was not timed by itself.
