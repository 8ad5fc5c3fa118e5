# Commits from unmodified Lance clients

## The problem

A Lance client lists `_versions/`, reads every manifest after its own, builds the next one and asks
for that exact version. It cannot be rebased. On the simulated store, 200 appenders landed 3.9
commits/s over 40 s, with 307 errors, and 132 of them landed nothing. Beside 1,000 native commits/s
the version that it asks for is always taken.

All figures are from `benchmarks/stock_lance.py` on a shared 32-core machine, at load averages of
10 to 130, so read small differences as noise.

## Design

**Turns at the listing.** The first LIST counts toward none of the client's retry limits, so the
gateway holds it until the table's primary has paused the other writers. `versions()` sends the same
LIST, so only a handle that has uploaded a file or lost a race gets a turn. Each `describe` issues
its own access key, which is how the gateway tells handles apart.

**The gateway is the node that was asked, not the primary.** Issuing the primary's URL would have
kept all turn state in one process, but a handle keeps its endpoint for life, and would die with a
node that the user never chose. The gateway asks the primary for the turn instead. The staged
manifest's ETag names the node that holds it, so `version/create` may arrive anywhere.

**A manifest is checked when it is staged.** Lance turns every error of `version/create` into a lost
race and drops its text, but reports the error of the staging PUT. A duplicate key therefore fails
there. The manifest and the transaction file never reach the store.

**A turn is not held across the client's backoff.** After a conflict that it finds itself, the
client sleeps for up to 3.3 times its first attempt, and then redoes the work. Holding the turn
would stall native writers for that sleep, and a dead writer for as long. The turn ends after 250 ms
of silence and is reserved again when someone with a write key asks for the latest version. That
request has no identity, so the retrying handle claims the turn with its next S3 request, and an
unclaimed turn ends after 60 ms. The long hold was not built, so there is no figure for it.

## What the first version cost, and why

| | First version | Now |
|---|---|---|
| Warm `take` of 10 rows, p50 | 9.0 ms | 1.4 to 4.6 ms |
| 200 appenders, all landed | 12.0 s | 7.6 to 8.3 s |
| Stock append beside 1,000 commits/s | 0.2 to 1.1 s | 0.15 to 0.77 s |
| Stock upsert beside them | 6 to 22 s | 0.8 to 2.7 s |

A request log showed four causes. The fixes were measured together, so the gain of each is known
only from that log.

1. **Lance's own rate limiter.** It starts at 2,000 reads a second, whatever the endpoint. A take is
   about 35 requests, and the catch-up ran at 0.4 to 0.6 ms a request while the gateway answered in
   0.2 ms. I had put that down to parsing manifests. The issued `storage_options` now turn the
   limiter off. Before that, one run hung for good in the catch-up with all 64 connections idle. The
   limiter's asynchronous mutex under two nested buffered streams is the suspect; that is not
   proven, and the hang has not recurred.
2. **A store request inside the turn.** The primary sent a HEAD for each new file, which took 60 to
   90 ms of each staging PUT. The gateway now tells it the size, and that PUT takes 1 to 4 ms for an
   append.
3. **New files were not cached as byte pages.** Only the primary was told that the table had gateway
   readers, once a minute, and placement moved the primary under load. Each scan then missed on 100
   to 500 small files. All replicas are now told, every 2 s.
4. **The catch-up could diverge.** A client that was 1,000 versions behind could not read them within
   its 2 s turn, fell further behind, and then slept for a multiple of that attempt: the 22 s upsert.

## Abridged listings

Showing a committing client only the newest manifest removes the catch-up, but is unsafe. Lance
treats a gap like cleaned-up versions, and its check for that case does not cover everything: a
change to `NOT NULL` must see that rows were appended, and an index must see a compaction. The
gateway therefore omits only native appends, upserts and deletes, keeps the newest of each kind, and
does so only beyond 256 versions, since a gap also forces a delete to be redone.

Commits of other stock writers are never omitted, so a burst of n writers still reads n²/2
manifests: about 35 of the 45 ms of a turn late in a burst of 200. That is the remaining headroom.
It was left, because the burst is already over 8 times faster than on the store.

## Listing sizes

LIST must give each manifest's size, which is known only once it is generated. A full page would
generate 1,000 manifests for a client that reads one. The first page reaches back to the version
that the handle last opened, plus 8, and later pages double.
