# After a power loss, each shard kept only its last node to start

**Found.** A model testing the system found it. After a crash of all voters and cache nodes, each node that joined was taken off its
shards, so the last nodes got all the fetches.

**Cause.** A restart was known for one planning step. A node that had not joined yet, or had restarted one step earlier, counted as intact.

**Fix.** A node that restarts gives way only to a replica that has reported at least half of the shard to this leader, since its own start: see [copies.md](../copies.md).

**Tests.** `power_loss_demotes_first_nodes.py` in `cases`, and the model's checker "no replica gives way to a stopped one".

**Cost.** A node that restarts empty during an election, or beside a mostly uncached copy, stays listed. It forwards its fetches until it is warm.
Whether this ends the 12 s of failed fetches on separate machines is not measured.
