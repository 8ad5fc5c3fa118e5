# What a Lance client may do in the gateway

## The problem

A Lance client treats its store as its own: it writes tags and manifests directly, deletes files
after a lost race, and can clean up old versions. Pennon must let ordinary commits work, keep every
file that a retained version needs, and keep tenants apart although their small files share objects.

## Choices

**Credentials are stateless.** Storing them in the catalog would put a Raft write on every dataset
open. The access key id holds the claims and a prefix of the API key's hash, and the secret key is a
MAC of both. Each request looks the API key up again, so revocation needs no list of credentials.

**The gateway never deletes.** Checking that no retained version names a file would race with a
commit through another node, and would need the archive. A client's deletion of its own uncommitted
upload is acknowledged and left to the catalog's orphan cleanup. Any other deletion is refused. I
expected `cleanup_old_versions` to raise then; it returns normally and counts `failed_deletes`.

**Objects are written once.** A PUT is conditional in the store, which also keeps byte pages valid
with no invalidation. A multipart upload at first only sent a HEAD before its completion, because
object_store has no conditional completion. That left a window of one round trip, in which an upload
could replace a committed file. The completion now goes through a second S3 client whose default
headers hold `If-None-Match: *`. The HEAD stays for stores that ignore the header.

**Deletion files are found by version.** A generated file is named for the version that last changed
it, which may expire while later versions name the file. The gateway tries the head, that version,
the first retained version after it, and the tags. Remembering the deletions of each generated
manifest would not work on another node or after a restart.

**Registering needs the root namespace.** With admin on its own namespace, a tenant could otherwise
register the directory of a table that another tenant had deregistered.

## A test that proved nothing

The test that commits another table's file name first accepted any `OSError`. It passed because
pylance refused a repeated fragment id, before any request was sent. Matching the message exposed
that, and the test now reaches the service's check.

## A prefetch that left the take cold

The test that a search and its take make no store request after a prefetch failed in 4 of 18 runs
on 4 cores. I first suspected the background export, which lists the store about 11 s after a start.
Each node's counters showed a real miss: a plan loaded only byte pages, on the node that was asked,
and the table's primary then decoded its row pages from the store. A plan for all columns now also
fetches one row of each row extent, and 18 of 18 runs passed. The cost is a second read of those
bytes when the primary is another node.
