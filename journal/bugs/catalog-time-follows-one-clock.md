# Catalog time followed one clock, and stopped without heartbeats

Found by a model testing the cluster under clock faults.

## How it showed

- One host's clock was 30 days ahead for 2.5 s during an election. Retained versions were deleted, and no
  write landed afterwards (`one_clock_expires_all_versions`).
- After a partition, or beside one slow clock, commits were backdated, and the versions that they replaced
  expired at once (`partition_shortens_retention`, `slow_clock_shortens_retention`).
- One cache node's slow clock, or a reply that an idle client read late, expired new transaction ids and
  shared objects (`one_cache_clock_blocks_writes`, `node_clock_expires_small_writes`, and
  `unread_reply_does_not_set_the_estimate_back` in `pennon-proto`).

## Cause

The leader capped its wall clock by the median of the cache nodes that had reported so far. That was one
node just after an election, and none during a partition. Clients, shared objects and gateway credentials
used a cache node's wall clock, which the catalog compared with its own time.

## Fix

Every voter advances catalog time with its monotonic clock. The leader steps it forward only to a time that
a majority of the voters, and of all sampled nodes, has reached. A new leader counts each node that it has
not heard from against a step for 1.5 s. A local interval of over 1 s counts as zero until others confirm it,
because a jump of the hardware counter moves the monotonic and the wall clock together. Cache nodes and
clients extrapolate the leader's time. `clock/tests.rs` has the quorum cases, and the simulation now checks
retention and leases in runs with clock jumps.

A cluster whose time has already jumped needs no repair: nothing compares catalog time with a wall clock
any more, except cleanup, which subtracts the offset before it looks at the store's timestamps.

| Rejected, on paper | Why |
|---|---|
| A majority of the registered cache nodes | Lost nodes would keep the length of an outage from ever being recovered |
| Holding commits while the time lags the leader's wall clock | One wrong clock would stop them all |
| Lowering a time that has jumped | Forgotten transaction ids would land twice |
| Running such a time slowly until the clocks catch up | An idle client's ids would come from the future |

## Cost and limits

Two small requests every 150 ms among three voters. After a full restart, or a pause of the leader of over
1 s, commits wait for the next heartbeats, at most 1.5 s. The effect on throughput is unmeasured.

With three nodes or fewer, one slow clock keeps the length of an outage from being recovered. When it is
corrected, the versions replaced meanwhile lose that much of their retention.
