# A reused Lance file name was served from old pages

**Found.** A model testing the system found it. A job committed other rows under a name that Lance had
generated and cleanup had deleted 20 minutes earlier. Scans and takes returned the old rows.

**Cause.** Caches identified a client's file by its name, and the catalog cannot remember every deleted name.

**Fix.** Each table remembers two generations of 16,384 such names, and refuses a commit that reuses one.
Each new generation starts a name epoch. A commit adds the epoch to the id of a new file, which is in the
keys of its rows, keys and metadata. The gateway knows only a name, so it uses the current epoch. A name is
refused in the epoch of its deletion and the next, so two committed files of one name never share an epoch.
Names with a UUID beyond the limit of 65,536 chosen ones, which were not recorded at all, are treated alike.

The first version counted epochs from 0, which a restore repeated while the ids of the files kept theirs
(`restore_repeats_name_epoch`). The numbers now start at a hash of the table id, which a restore replaces.

A file of equal size also kept its ETag in the gateway, so a client's cache could stay valid. The ETag of a client's
file now includes the epoch. A client that caches by the path alone cannot be helped: a pylance session that had read
the deleted file returned its rows again, while a new session on the same node did not (`lance_session_reads_deleted_file`).
Only a refusal of the name prevents that. So 64 earlier generations are kept too, as sorted fingerprints of 5 bytes: 1,048,576 names in 5 MiB,
with at most one false match in a million, which refuses one commit. A session would now have to outlive a million deletions. No bounded record can
cover all names: a Bloom filter forgets none, but ends up refusing every commit. Names that were forgotten before format 6, or in a restore, stay forgotten.

| Option | Why not |
|---|---|
| An ETag in every key | It needs a HEAD for each file every few minutes, which fails cached scans in a store outage |
| A tombstone in the store | Two requests and one permanent object for each file of every Lance client |
| The current epoch in the keys of rows too | Fetches would miss at each new epoch |

**An earlier attempt.** In a prototype, cleanup wrote a tombstone before it deleted a client's data file, and a commit looked for one for each new
file. It refused the reused name, and the session's rows were right in a variant of the case without its staged commits. But that run left 33,001 tombstones, one for
each deleted file, which must stay as long as the table. Each Lance commit also waited for the store while it held the commit lock, and names that were deleted
before an upgrade have no tombstone. It was removed: it adds a stored format and unbounded growth to every table, for a name that Lance never reuses.

So a fix exists, but none with a bound. Only a refusal helps, even if Pennon's manifests gave the file another name: the dataset that a commit returns
keeps the client's own manifest. To refuse each of n random names and accept most others takes a few bits for each, wherever they are stored. The cheapest
unbounded form, which was not built, writes the generations that the catalog evicts to the bucket, and reads them only for a table that has some.

A location that changes with the epoch would separate a session's cache entries with no record at all. It was not built: clients store the location, and open handles would have to be refused.

A node takes the epoch from its feed, so a commit can have [a stale one](commit-spans-two-name-epochs.md).

**Tests.** The case `reused_generated_name_reads_old_file`, in which the fingerprints now refuse the name, and `each_generation_of_names_is_cached_under_another_epoch`.

**Cost.** Up to 32,768 hashes and 5 MiB of fingerprints for each table. Catalog format 5 and node protocol 7. After every 16,384 deletions of
clients' files, the gateway's pages of that table's client-written data and deletion files are cold. Pennon's own files
stay cached, and so do indexes until the table has 65,536 chosen names. All byte pages are cold once after the upgrade.
The ETags of the same files change at each epoch, so a read with `If-Match` that spans the change gets 412.
