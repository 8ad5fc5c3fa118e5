# Pinned fetches without a leader

**Problem.** A fetch that pins a version waited for the election in three cases: the replica lacked the last
acknowledged delta, it had not opened the table, or the version was older than its history. All three were found by reading.

## The last acknowledged delta

The leader sent the acknowledgement and the feed at the same time, so it could fail between them.

| Option | Result |
|---|---|
| Take the delta from a follower's log | Not built. A follower learns of a commit with the next heartbeat, and a deposed leader's uncommitted delta has the same version and parent. The pin would have to carry a log id, and pins are plain numbers that programs pass on |
| Let the followers prove the commit among themselves | Not built. With three voters an acknowledged entry may be on only one of them, and a read could show a version that `latest` on the old leader still lacks |
| Take it from the node that got the acknowledgement | Not built. That node is in the lost zone one time in three |
| **Acknowledge after the subscribers have applied it** | Chosen. The next poll of the feed is the receipt, so no message is added |

It adds up to two round trips to a commit. The wait ends after 10 ms, and a node that has missed that limit is not waited for until it polls again.
So it is no promise: such a node's fetches wait, as do those that pin a version which a `latest` read has seen in the instant before the failure.

## Closed tables

A node with over 4,096 tables closes the idle small ones, and a pinned fetch of one needed a voter. That broke the fifth promise for most tables of such a node.

| Option | Result |
|---|---|
| Keep every table subscribed, without an index | Not built. A new leader would renew 200,000 subscriptions under its state's lock before the first barrier |
| Write each head to the disk tier | Not built. It could be evicted, it would outlive a recovery, and a commit would have to rewrite it |
| Keep the head that the last check read | Not built. It lags by 2 s, and clients pin the version that was just acknowledged |
| **Keep an encoded history, to which the feed appends** | Chosen. The hint that a table has changed now carries the delta, and the acknowledgement waits for the holders as it does for subscribers |

It takes about 390 bytes for a table with one fragment, since the schema is shared. A history is tagged with its recovery epoch, and a subscription from one is
registered under the lock that the search for lost commits takes. That subscription needs no query, so a `latest` fetch of a closed table takes one round trip in place of three.

- **A paused node came back with stale copies.** It had missed the hints and the fills, and its sweep checks 256 tables a second. In a run with 20,000 tables, the next zone loss
  had 3 to 8 late pinned fetches in each of the next 5 s, and those of the first second that were traced had read the store. With one query for the changed tables after each new session, the slowest pinned fetch took 36 ms in place of 140.
- **`latest` fetches that wait for an election held the permits** that pinned ones need. Beyond half of them they now wait before they take one.

A delta of 16 KiB or more is not sent, so its version needs a voter until the next check, up to 2 s later.

## Other tables and versions

The node asks the leader, and after 2 ms tests it with a barrier. If that does not pass in 3 ms, it asks the followers for the version's state. A fixed delay
alone would repeat every read of the archive on each follower.

The state serves one fetch, through a table that is not in the registry. Installing it would break the rule that an open table holds
everything before the last barrier.

openraft may tell a follower of a commit before the leader has applied it. A read from that follower could then be newer than a later `latest`. So
requests carry the leader's applied log id in place of the commit index.

**Limits.** A follower lacks the last 100 ms of commits, and may still serve a version that has expired. Each such fetch transfers the table's state.

One run of `zone-loss` on d53cd7a3 had no pinned degraded second, against one for each event before. It also has the spreading of the fetches that a failover
releases, so the gain of these changes alone is not known. In `slow-nodes`, a paused leader still degrades one second of pinned fetches. They probably wait for
unpipelined connections that `latest` fetches hold.
