# The conflict with a backfill compared unrelated clocks

Found by a model testing the cluster under clock faults.

## How it showed

An update that omitted a column landed after the backfill of that column, and left a value computed from the
old row (`backfill_missed_after_partition`, `node_clock_hides_backfill`). In a table that was registered with
a timestamp from the future, every such update got `Conflict` (`registered_future_timestamp`).

## Cause

The check compared the transaction id, stamped by any cache node's wall clock, with the backfill's timestamp.
That timestamp could be backdated or inherited from the future. It also precedes replication, so a write that
started after it could still have read the old columns.

## Fix

Once the leader has applied a backfill, it logs a second record with the catalog time of that moment. A write
conflicts unless it started later. Its start is the earlier of its id's time and its arrival at the node, and
both are lower bounds of catalog time. A new leader dates any backfill that lacks the record, which includes
those of format 3. Registration caps imported timestamps at the present.

Comparing versions alone was rejected: a write is in flight from the creation of its id, which names no table,
and a write through `table.update` has read no version.

## Cost

One more log entry for each backfill, during which the leader sequences nothing else. For 10 s after a backfill,
each write to that table that omits columns makes one more catalog query. Both are unmeasured. The unit test of the
conflict in `pennon-core` now dates its backfill, and also checks a write between the timestamp and that date.

## A clock gain still hid a backfill

Models found two more triggers. A new leader whose followers had just restarted gave cache nodes its gain of 15 s, because it had
no limit before a majority's first estimates (`new_leader_clock_gain_hides_backfill`). A jump of a cache node's own clocks dated a write
too late until the next heartbeat (`node_clock_jump_hides_backfill`).

**Fix.** A node records its head of the table when a write arrives, and opens the table if the upload takes over 10 ms. A backfill above
that version rejects a write that omits columns, and such a write is not forwarded. One that lands after the node's check fails the commit by its schema,
and the node checks again. Until a majority has sent estimates, a leader shares only the confirmed time.

The comparison of times stays, and can only add conflicts. It alone covers the interval from the creation of an id to the arrival, in which a
write has touched no table, and an upload to a node that cannot open the table before the backfill. No other conflict compares times: the other uses in the
commit path are expiry floors, and the store's own modification times.

| Rejected, on paper | Why |
|---|---|
| A read barrier at each arrival | It can return after the backfill, as it does in an election, and costs every write a round trip |
| The write's age in place of its start | It depends on two monotonic clocks, and a second gain hides the backfill again |

**Cost.** A node whose feed lags by over 200 ms across a backfill rejects a write that started just after it. A slow upload opens its table on the receiving node.

## Open: a forwarded write loses its arrival

A model found it (`forwarded_write_hides_backfill`, an expected failure). `forward_write` sends neither `arrival_version` nor the clamped start, so the primary
records its own, later arrival. If the transaction id comes from a clock that is ahead, a backfill during the forward goes unnoticed, and the new column is stale.
2dfe3a81 has it too. No fix was tried. One would send both values with the forward, from cluster version 7 on.
