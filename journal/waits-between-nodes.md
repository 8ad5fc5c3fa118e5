# Waits between nodes

Placement is a hint, so two nodes can each take the other for the primary. Two deadlocks came from that:
[delegated loads](bugs/delegated-loads-deadlock.md) and [key locks](bugs/key-locks-deadlock-at-primary-change.md).
Both were guarded by a check of the placement at the start of a wait, which says nothing about its end.
This page lists every wait of one node on another, found from the callers of `Peers::call`, and why it closes no cycle.
It comes from reading the code. `placement_changes_stall_requests` exercises the loads, the fetches, the key lookups and the key locks together.

## The rule

A handler of a peer's request may make only requests of a **lower level**, and may join only work that does the same.
No level depends on the placement. Key locks are the exception, and have their own rule.

| Level | Requests | Their handlers wait for |
|---|---|---|
| 0 | The catalog, the store, pings, probes, reports, and reads and inserts of a peer's cache | No cache node |
| 1 | `LOAD_ROW_EXTENT`, `LOAD_BYTE_EXTENT` | A local load: level 0, and `Load` and `Decode` memory |
| 2 | `LOOK_UP_KEYS`, `FETCH_FROM_SHARD` | Key runs and rows: level 1 |
| 3 | `FETCH_FROM_REPLICA` | Level 2. It is not forwarded again |
| 4 | `SEARCH`, `PrepareCommit`, `PreloadSegment` | Fetches and file reads. They run on the node that receives them |
| 5 | `FORWARD_WRITE`, `CLAIM_KEYS`, `AcquireLock`, `ChangeIndex` | Key locks or the commit gate, and all of the above |
| 6 | `PURGE` | Running writes and jobs, none of which waits for a purge's request |

The transport has no limit on the requests in flight on a connection, and refuses a large message for which it has no memory. So it adds no wait.
Every call also ends when the peer is silent for 0.3 s, or for 1.5 s if it belongs to a write.

## The waits

| Wait | Deadline | Held meanwhile | Why it closes no cycle |
|---|---|---|---|
| A cached copy of an extent or a key run | 250 ms | The load's memory | Level 0. The peer reads its cache, and reserves nothing |
| Cached records of a shard | 1 s, or 30 s for a copy | The fetch's buffer, or `PeerLoad` memory | Level 0 |
| Copies for warming | 30 s | A request permit | Level 0. The source takes a reply permit, which is another semaphore and is held only for its disk |
| A fill | 500 ms. The commit waits 100 ms | Tracked memory | Level 0. An insert waits for the peer's own disk |
| The distribution of a commit's rows | 500 ms for each of 4 attempts. A bulk upload waits 5 s for earlier ones | Tracked memory | As a fill |
| A delegated load of rows or bytes | 20 s, or until the peer is unreachable | `PeerLoad` memory, and the callers that joined it | **Fixed.** The peer runs a local load, which is shared apart from delegated ones. A holder of `Load` memory joins no delegated load and waits for no `PeerLoad` memory, but for the race under "What remains" |
| A key lookup on a key shard | 30 s | A fetch's permit, or a write's keys and memory | The peer looks up its own keys or refuses. It takes no fetch permit and no `Request` memory |
| A forwarded fetch, or rows of another shard | 1 s, then the node loads the rows | A permit, and the rows that it has | Levels 3 and 2. A peer's fetch is refused a permit, and does not wait for one. See "What remains" for the memory |
| A forwarded search | 20 s | No search permit | Level 4. The peer waits 250 ms for a permit, and then refuses |
| A forwarded write | 240 s, or until the primary is unreachable | Its message, and a count in the admission | It has locked nothing, and the admission refuses and does not wait |
| A queued edit that is forwarded after a lost attempt | The same | Its keys' bytes | **Fixed.** It kept its shared lock, for which the primary's writes could wait. It now releases the lock and its spare memory, and keeps its age |
| A key lock on the primary | 120 s, or until either node sees another primary | The local lock and the write's memory | **Fixed.** See below |
| The holder of such a lock on another node | Until its release, 4 s without a renewal, or until that node is unreachable | The primary's queue | The holder has both locks. It releases the remote one before it asks another primary |
| A Lance client's commit lock | 120 s, or until either node is unreachable | Nothing | Its holder commits through the catalog, past every commit gate and key lock. The lock ends after at most 8 s |
| An index change on the primary | 150 s, of which 20 s for the commit gate | Nothing | The holders of the gate wait for the catalog and for level 2, and for no key lock |
| A purge's step on each node | Twice the longest export, or until the node is down | The purge's permit | Level 6. The handlers take no such permit |
| The catalog: a barrier, a subscription or a commit | 3 s or 5 s | Anything | The catalog calls no cache node. A cleanup or a move that needs a node's report is not on a request's path |

**Key locks.** A write that waits for the primary keeps its local lock. A cycle therefore needs a node with an outgoing and an incoming wait on one table.
An outgoing wait lasts only while the node's own metadata names another primary, and an incoming one only while it names the node itself. Both read one copy of the metadata, so it does not
matter how stale that is. Within one node, a write takes all its keys at once, oldest first.

## Options that were not taken

| Option | Why not |
|---|---|
| A shorter timeout | A load may queue behind many others, and a key behind a long write |
| Check the placement again after the wait for memory | The load that is joined may be older than the placement. A return from primary B to A, while A's delegated load runs, closes the cycle with no wait for memory |
| Refuse a peer whose extent has a delegated load | It needs the same mark on each load, and the peer then reads the store although the primary could |
| Release the local key lock before the remote wait, and keep only the remote one | A frequent writer on the same node would win every attempt, and never go to the primary |
| Take the two key locks in the order of the node ids | A node of 2dfe3a81 does not follow the order, and a rolling upgrade moves every primary |

## Mixed clusters

No message changed. A node of this release breaks every cycle through itself, so a cycle needs two nodes of 2dfe3a81.
Those ignore the release of a claim that still waits, so the release is sent again after the grant.

## What remains

- Fetches on two nodes can each hold large reply memory while their shard requests wait for that pool on the other. That needs both pools to be full, and no disagreement. It ends after 1 s, when each node loads the rows itself.
- A write that waits for keys keeps memory that their holder may need, also across nodes. The holder waits 2 s for it, and then releases its keys and starts again. A filtered delete waits 10 s, and then fails with `Overloaded`.
- A load of rows reads cached byte pages in place of the store. If those are evicted between its check and its read, it loads them as any reader does, while it holds `Load` memory. A cycle needs that race to fill the pools of two nodes, and ends after 10 s.
- Not a cycle: the first attempt of a streamed write on another node takes no lock on the primary. A writer that keeps winning such attempts can make the holder of that lock lose all 32 of its own. `placement_changes_stall_requests` showed one such `Conflict`, in a cluster with one node of 2dfe3a81; which node returned it was not recorded.
