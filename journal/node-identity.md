# A node knows its cluster and its bucket

**Problem.** An independent check started a voter on the directory of a one-voter cluster. It led
alone, and commits were lost. A cache node on another bucket acknowledged unreadable commits. Two
cache nodes took one id from each other for ever. A restore left an idle cluster running.

## Foreign directories

The restart rule took the voter sets from the log, and a log of one voter is its own quorum.

| Option | Result |
|---|---|
| A `cluster_id` setting | Safe only if the operator sets it. Not built |
| The log's members must equal `peers` | Breaks adding a voter, and the `replaced-peers` scenario. Not built |
| **Most of `peers` must be members or answer for the cluster, unless an admitted peer vouches** | Built. It also holds while the other voters are unreachable |

A cache node also keeps to the first cluster id that it sees.

## Buckets

Claiming the bucket when the cluster is created would give cache nodes a marker to compare. It fails
on paper: a voter on a wrong, empty bucket cannot tell that the claim was made, and makes its own.
The claim therefore stays at the first table, which every voter sees in its state, and a random
`_pennon/identity` covers the time before it. Repeating that object's PUT is the probe of conditional
PUT, and is harmless on a store that ignores the condition.

## The fence

| Option | Result |
|---|---|
| Read the marker at each commit | 40 to 90 ms more for each commit. Not built |
| Renew a lease only when commits arrive | The first commit after a pause pays the read. Not built |
| **Every voter renews a lease in the background** | Built. It costs one GET for each voter every 2 s, and a failover needs no store request |

A lease alone still loses what the old cluster acknowledged since its last archive. So the fenced
leader uses the rest of its lease to archive, and the restore reads the archive after its wait.
The price is that commits stop when no voter has reached the store for 8 s. Most commits need the
store anyway.

### Four holes in the lease

| Fault | Cause | Options |
|---|---|---|
| A 4.5 s stall of the store stopped commits for 69 s | A GET of unknown size had the timeout of 64 MiB | A timeout around the renewal leaves every other small GET slow, and never renews on a store that is slower than it. Not built. **The timeout and the hedge delay start at those of an empty body, and grow with the size in the reply's headers.** A delete and a completion scale with their keys and parts |
| A voter that restarted without the store stopped commits once it led | It borrowed no lease before it had read the marker, so that a wrong bucket got no archive | Handing over the leadership needs a rule for the case that nobody has the store. Not built. **The lease and the right to write are separate.** The lender also sends its fingerprint of the bucket, or no restarted cache node could join |
| A proxy's 404 made every voter exit | Any 404 was a missing object | **Only `NoSuchKey` and `NoSuchUpload` are.** Confirming a HEAD's 404 with a GET doubles the check before each gateway PUT. Not built. A GET of one byte replaces the HEAD, and only an empty object costs a second request |
| A replaced cluster acknowledged tags and drops | Only commits checked the lease | **Every command does, but for a list of exemptions,** so a new command is safe by default |

## Torn or corrupt

The log took an incomplete last frame for a torn write, and so also a flipped bit in a length field.
It took a hole in an unsynced write for corruption, which was harmless only while corruption was
ignored. Each sync is now followed by a record that holds its own offset. Damage before such a record
is corruption. Writing it after the sync, and not with the next write, covers the last
acknowledged write too, unless the power also fails.

The first version failed `power-loss` and many `random` seeds: the last such record of a segment was
not synced before the next segment began, and its loss looked like corruption of a closed segment.

## Repeated ids

A timer cannot tell a restart from a copy. Three more heartbeats from the holder can, because a
stopped process has at most two in flight. Waiting for silence alone delayed every restart by up to
1 s, so a closed connection frees the id at once.

## The pinned read that hung

The catalog client's waits were the first suspect, and could take 8 s. The 15 s came from a miss that
was delegated to the table's primary with a 20 s timeout. That wait ends early when the catalog marks
the peer unreachable, which a cut-off node never hears. A call that has waited for 0.5 s now
starts a ping. With a ping for each call, every cold read still took 5 to 6.5 s, as it tried each
replica in several steps. So the calls to one peer share the verdict, and fail at once while it holds.

Cold pinned reads on a cut-off node, in one run each on a loaded machine: 20.4 and 24.6 s before, and
0.3 and 3.1 s after.
