# Proving that an object is unreachable

## Problem

The garbage list decided alone what cleanup deleted. Each entry carried a lower bound of the versions
that held its object, and the bound was wrong whenever a file left the head and came back: across the
gap between two tagged versions of a registered table, after a catalog restore, or when Lance put one
file into two fragments. Deleting a tag then deleted a file of the head. Marks of deleted orphans
expired with `orphan_age_s`, released files had none, and a failed DELETE was forgotten.

## Options for the second check

| Option | Cost at 2,400 tables and 7 days | Result |
|---|---|---|
| Read every retained delta | 145 million segments a pass | Not built |
| Compare with checkpoints only | One read a table | Not built: a file would wait for the next checkpoint, up to twice the retention |
| Read the head, the oldest retained version and the older pins, and keep a record of each object that a Lance client adds | One span a table | Chosen |

A native commit adds only a new upload, so only a Lance commit can bring an object back. For orphans
and shared objects, which no entry proves to have been committed, the deltas of the time in which they
could have been added are read too. With an exact check the list's bounds decide nothing, and they
remain only to replay logs of format version 1.

The check comes before the mark. The other order needs no validation of the mark, but it would refuse
the restore of a tagged version for as long as the check of its files takes.

## Making it cheap

My first version loaded each table's oldest version anew and scanned 8 minutes of deltas for shared
objects. By arithmetic that was 290,000 reads a round with a retention of 120 s, and the rate limit would
have stretched a round to 24 minutes. I did not run it. Three changes followed, measured only together:

- The oldest version is kept and advanced, for retentions of up to 4 hours.
- Blocks are read in chunks of 128 KiB. An archive object is in table order, and so are the checks.
- Each table records the longest time from a shared object's epoch to its commit, which ends the scan.

`catalog_benchmark commits --voter-count 1 --thread-count 2 --cache-node-count 2 --table-count 2400
--commits-per-s 4000 --retention-s 20`, on a 32-core machine under a load of about 100, so its latencies
mean nothing: 4,000 commits a second for 240 s and for 400 s, on 0.44 and 0.66 cores of the leader. After
the first 100 s, the files that await cleanup stayed between 278,000 and 419,000, and the shared
objects between 20,000 and 31,000.

## Ownership

An object precedes a registration if its modification time is no later than the catalog's clock or
than the newest manifest at that moment. The second bound is on the store's clock, so skew cannot make
an older file look new. An exact set of the registered files would also survive a restore, but it needs a
block in the archive for the table's whole life, and tables of format version 1 have none. The price:
registered files that were replaced before a restore are never deleted.

## Format version 2

A copy of every stored type for version 1 would have been about 30 types. Instead a field is marked as
added, and decodes to its default when the header says version 1. The state migrates at the first log
entry of version 2, not when a snapshot is read, since voters take snapshots at different indexes.

## The model test

The `lifecycle` scenario found three faults in the new code:

- A restore of an expired version was acknowledged although its undecodable deletion file was gone.
- Setting a retention to its current value changed no metadata, so the archive did not record it.
- The fence of a registered table stayed for ever after a restore.

After those fixes, 1,400 seeds of `lifecycle` and 300 of `lifecycle-faults` passed. I then disabled one
rule at a time:

| Disabled | Failing seed | Reported as |
|---|---|---|
| The check of replaced files | 0 | Data loss |
| Pinned versions | 2 | Data loss |
| The oldest retained version | 5 | Data loss |
| The record of Lance additions | 11 | Data loss |
| Keeping undecodable deletion files | 2 | Data loss |
| Refusing marked objects | 3 | Data loss |
| Keeping registered files | 0 | Data loss |
| The time of the registration | 1 | Leak |
| The retention of a dropped table | 2 | Data loss |
| Ownership in a purge | 0 | Data loss |
| Repeating failed deletions | 28 | Leak |
| Sweeping after a restore | 0 | Leak |
| Restoring dropped tables | 3 | Leak |
| Refusing an export of a marked object | None in 100 | A unit test covers it |

## Reused file names

The caches identify a client's file by its table and name. Once a mark had expired, a client could commit
new contents under a deleted name such as `part-0.lance`, and nodes kept the old pages.

| Option | Result |
|---|---|
| Put the ETag in every cache key | Not built. The gateway gets only a name, so each read would need a HEAD or a mapping that is itself cached |
| A tombstone object for each name | Not built. It adds a store request to each commit |
| Keep every mark | Not built. The catalog would grow with each commit of a Lance client |
| Keep a hash of each deleted name that is not in Lance's random form | Chosen. At most 65,536 for each table, and then new names need a UUID |

A client that copies one of Lance's random names for other contents is covered by [name epochs](bugs/reused-lance-file-name.md).
Names that were deleted under format 2, or before a restore from the archive, are not recorded.
