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
