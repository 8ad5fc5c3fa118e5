# Slow, stalled and large writes

## A slow upload could never land

A transaction id carries its creation time, and the catalog refuses ids older than 120 s. An insert
that was sent over 130 s uploaded all its files and then failed, every time.

| Option | Why not |
|---|---|
| Choose the id after the upload | It works only if the client chose none, and such a client cannot repeat safely |
| Keep outcomes for a day | 4,000 commits/s are 345 million outcomes in each voter's memory |
| Replace the id, through the existing rejection record | Built first, because it left the catalog's state unchanged. It failed twice: see below |
| **A catalog record that renews the id** | Chosen |

The first design recorded the outcome "continues as a new id" for an aging id, and every attempt followed
that chain. It landed each write once, but a create that failed over staged a second table under the new
id. Worse, the version was listed under an id that no client had sent, so a history check could not find
the write, and neither could a user with an unknown outcome.

The catalog now keeps the time of each slow write's last renewal, which stands in for the id's timestamp.
An id below the floor is never revived, because its outcome may be forgotten. Expiry skips the renewed
ids, which are as few as the slow uploads. The nodes and clients became simpler: an id never changes.

Two more causes hid behind the first. A well-compressed file of a long stream went into a shared
object, which the catalog refuses after 240 s, so only the last file of a one-segment write is shared
now. And the client's timeout assumed 10 MiB/s, so it now counts from the last acknowledged chunk.

## Memory was reserved too late, and held too long

Twelve concurrent appends of 100 MB took a node of 512 MiB to about 2 GiB, because each stream
buffered its files before it reserved for them. Reserving first has the opposite fault: a client that
declares a 160 MB batch and stalls holds that memory, and other writes failed after 10 s.

| Option | Why not |
|---|---|
| Reserve as the bytes arrive | Streams that each hold half of a batch deadlock |
| Reserve the declared size, and evict a slow holder | A slow client then never lands on a busy node, and each stalled one in the queue costs the others its grace period |
| **Receive into a temporary file, then reserve** | Chosen. It costs one write and one read through the kernel's page cache |

A segment repeats the schema and the current dictionaries, so no decoder state stays in memory between
segments, and a segment can be read twice. The keys of staged segments are spooled too.

The decoded size is known only in steps: the compressed size, then the buffers, then the expanded
rows. Waiting for more memory while holding some deadlocks, so a step that cannot grow at once releases
everything and restarts with twice as much.

The first version still let each waiting upload's chunks sit in memory, where they filled the pool for
messages. A refused chunk then restarted its whole upload: 48 concurrent appends of 60 MB took 66 s. A
client now sends a chunk only once the node has asked for more, and repeats a refused one.

With the same twelve appends the peak RSS is 470 MiB, page cache included. A 410 KB dictionary batch
that expands to 1 GB lands with a peak of 442 MiB.

## A commit of 4 million keys

Two hash sets in the arbiter (72 MB each) and one for the duplicate check (136 MB) became sorted arrays
of hashes (16 MB, and 32 MB for a moment). Keys are resolved in batches, and the request is dropped once
it is encoded.

The first version never committed it on 512 MiB. Its reservation of 192 MB fitted the pool of large
reservations, but the table's own key index and history took 47 MB of that pool, for good. One such
write may now borrow what the small pools do not use.

A delete by row id must read its rows' keys. For 4 million uncached rows, on a busy machine, fetches of
8,192 rows one after another took 38 to 49 s, and fetches of 50,000 over 60 s. Eight at a time never
finished: the fetcher shed one, which restarted the write. Four at a time, each repeated when it is shed,
take 21 s. On a node of 2 GiB or less they can use all of the fetcher's capacity for misses meanwhile.
Reading only the key column from the files avoids both costs. A delete of at least 65,536 row ids
does that.
