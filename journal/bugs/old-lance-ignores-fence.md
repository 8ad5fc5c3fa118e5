# Old Lance releases ignored the fence

Found by a model testing older pylance releases. pylance 11 committed a delete or a restore straight in the
bucket, and the cleanup of pylance 11 and 13 deleted files of tagged and live versions.

**Cause.** The fence was only a writer flag, which those operations do not check.

**Fix.** The fence also has a reader flag that Lance 14 knows and Lance 13 does not.

| Option | Result |
|---|---|
| A tag on an old manifest | Not built. It stops only a cleanup with default options, and no commit |
| A malformed branch file | Not built. From Lance's source, it stops every cleanup from release 3 on, but no commit, and it is one more object that a late PUT can revive |
| The reader flag `1<<8` | Not built. Lance 12 and 13 know it, and their cleanup deletes |
| The reader flag `1<<11` | Chosen. It only declares a capability, and a table's definition never stores it |

Lance's cleanup checks no flag of the manifests that it reads, so a handle of Lance 13 on a version from
before the registration can still delete files. `deploy/direct-reader-policy.json` stops that. On MinIO, an
identity with that policy read a table, its commit was
refused, and its cleanup deleted nothing.

An export of release 16d2364 that is no longer the newest has no reader flag either. The malformed branch file
would cover both, and is still to be tried.

**Tests.** The four `old_lance_*.py` in `tests/cases/loss`. `old_lance_cleanup_of_earlier_version.py` is an
expected failure.

**Cost.** Lance 13 and older cannot read an export straight from the bucket. They read through the gateway,
and read a deregistered table.
