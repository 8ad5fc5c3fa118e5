# Three faults of the bound on a voter's memory

Found by a model testing [that fix](catalog-memory-follows-keys.md).

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `archived_conflict_check_times_out` | After 440 MB of keys, a snapshot's write got `OutcomeUnknown` instead of `Conflict` | The check against the archive outlasted the 5 s of a request. Each retry started again, and held one of two permits throughout | The leader keeps the progress of 256 checks, and a retry resumes its own. A permit covers one segment |
| `revoked_write_lands_after_archive_wait` | A delete landed 10 s after its key was revoked | It waited for the archive after the cache node's check | A commit carries its key's hash, and the leader checks it after each wait for the archive |
| `bulk_load_expires_prepared_transaction` | With a retention of 0 s, a prepared transaction got `Expired` within seconds | Only a read version in memory was exempt from the retention | Every version of the conflict window is |

**Considered first.** Refusing a commit after a wait of 250 ms, so that the cache node checks again. A bulk
commit would be sent many times, and would lose its position in the queue to smaller ones each time.

**Cost.** 33 bytes in a commit request.

Each write still read the segments itself: see [old-base-writes-reread-archive.md](old-base-writes-reread-archive.md).

At first the commit of a Lance manifest carried no key, and still landed after a revocation
(`revoked_lance_commit_lands_after_archive_wait`). It now carries it too.
