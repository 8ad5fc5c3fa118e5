# Old Lance releases ignored the fence (open for an empty table, and for Lance 0.11 and older)

Found by a model testing older pylance releases. pylance 11 committed a delete or a restore straight in the
bucket, and the cleanup of pylance 11 and 13 deleted files of tagged and live versions.

**Cause.** The fence was only a writer flag, which those operations do not check.

**Fix.** The fence also has a reader flag that Lance 14 knows and Lance 13 does not.

| Option | Result |
|---|---|
| A tag on an old manifest | Not built. It stops only a cleanup with default options, and no commit |
| A malformed branch file | Added later, as the cleanup guard. It stops no commit |
| The reader flag `1<<8` | Not built. Lance 12 and 13 know it, and their cleanup deletes |
| The reader flag `1<<11` | Chosen. It only declares a capability, and a table's definition never stores it |

The cleanup of Lance 13 checks no flag of the manifests that it reads, so a handle on a version from before the
registration, or on an export of release 16d2364, still deleted files. A directory with such a manifest now gets a
**cleanup guard**, a malformed branch file. pylance 3, 6, 11 and 13 failed on it and deleted nothing.

- A registration writes it once the table has its id, and a deregistration before its writable manifests. Each
  process checks it at its first export of a table, which covers earlier releases, a restore and a failed PUT.
- A dropped table has no export, so one that 16d2364 had dropped stayed unguarded until its undrop. Each leader now checks
  the dropped tables once, with one listing and one GET each. The simulation's leak check accepts the guard of a table that is kept.
- Its name holds the table's id, so a late DELETE cannot remove the guard of the directory's next table.
- A deregistration deletes it before the fence. The catalog does so after a crash, and again when it forgets a
  removed table, for a late PUT. A later PUT blocks Lance's cleanup and loses nothing.
- A valid branch of a missing version would keep branches usable, but by its source the cleanup ignores one.

Releases before 3 read no branch file. pylance 0.38, 1 and 2 deleted nothing in the same test, and 0.25 deleted a
live file. The other objects that its cleanup reads are the tags and the manifests, and a malformed one would
break `tags.list()` or `versions()` of current Lance. `deploy/direct-reader-policy.json` stops every release. On
MinIO, an identity with that policy read a table, its commit was refused, and its cleanup deleted nothing.

Every cleanup decodes the fence, though. Field 17 of a manifest is an integer in Lance 0.19 to 0.39 and reserved since, so the fence
now holds it as a string, which costs three bytes. Lance 2 deletes only files that are older than the manifest that it opened, which
still include those of a registered history. A malformed `_versions/pennon-guard-1.manifest` was tried on eight releases from 0.20 to 2.0.1,
and stopped only 0.20: the others skip a name without a version, as current Lance does.

Of 192 fields appended to the newest manifest, pylance 15 read 117, and none of those made the cleanup of 2.0.1 fail. An earlier timestamp
made it keep the data files. That was not built: direct readers would see the false time, and `asof` selects versions by it.

That search covered only top-level fields. Lance 13 also removed field 6 of `DataFragment`, a message since 0.12, so the first fragment
of a fence now holds it as an integer: the **fragment guard**. The cleanup of pylance 0.18.2, 1.0.4 and 2.0.1 failed on it and
deleted nothing, and each appended to the table after its deregistration.

A fence without a fragment has no such guard. By the source of Lance 2 and 14, a false fragment or a malformed index would also break
current readers, and no other field was removed. A fence that an earlier release wrote gets the guard with the next export.

A guarded fragment was then added to the newest manifest of an empty table, in three forms. Each stopped the cleanup of pylance 2.0.1.

| The fragment | pylance 15 |
|---|---|
| Has no file, or a missing one | Cannot count, scan or append |
| Has a data file of no rows | Counts, scans and appends, and lists the fragment. With stable row ids, `validate()` reports a corrupt table |

The last form was not built. A manifest cannot say that a fragment has no rows, as 0 means an unknown count.
It would also leave a fragment in the user's table after a failed registration, and would not stop Lance 0.11.

No server can close the rest. The cleanup talks only to the store, with its own credentials, so Pennon sees no request, and the deletion is final before
a listing can show it. A server can only put an object there that the cleanup fails to read and current Lance accepts. Lance 0.11 reads manifests and no branch file, and
decodes each field that was found above. For Lance 1 and 2 one such object is left: the fragment guard in a manifest from before the registration. It was not built, as it rewrites
the user's history, changes the modification time by which registered files are recognized, and must be undone after every failure. The manual's page for the bucket
names the releases, and the policy that stops them all.

**Tests.** The `old_lance_*.py` in `tests/cases/loss`, `tests/test_cleanup_guard.py` and `tests/test_releases.py`.
`old_lance_cleanup_deletes_history_of_empty_table.py` is an expected failure.

**Cost.** Lance 13 and older cannot read an export straight from the bucket. They read through the gateway,
and read a deregistered table. In a guarded directory no release can list or delete branches, so
`test_direct_tag_or_branch_is_a_fork_that_stops_cleanup` now deletes the branch's file. A registration sends one more GET and PUT.
Lance 12 and older report a fence as a decoding error instead of an unknown flag.
