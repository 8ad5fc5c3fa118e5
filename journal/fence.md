# Fencing a table's directory

## The problem

Only an export wrote a manifest with the flag that makes Lance refuse to commit. Until then, 10 s to
5 minutes for a created table and for ever for a registered one that never changed, a writer with the
bucket's credentials could fork the table.

## A registered table

| Option | Result |
|---|---|
| Overwrite the head manifest with a flagged copy | Not built. It changes an object that is not ours, and an open handle commits from its cached copy |
| A flagged version N+1 that the catalog does not know | Not built. The bucket and the catalog would disagree on N+1 |
| A flagged version N+1, put if absent, and registered as the last version | Chosen |

The conditional PUT is Lance's own commit, so it also closes the race with a writer during the
registration. The fence is the head's own message with a new version and an empty transaction, and the
catalog's version is translated from those bytes. Generating it from the catalog's state would have
renamed the generated deletion files of a table that was exported before. pylance 15 refused `insert`,
`delete` and `overwrite` on handles opened before the fence, and every mode of `write_dataset`.

A registration always writes its own fence, even on a head that is read-only. Otherwise one of two
concurrent registrations could adopt the other's fence, which the loser then deletes.

## A created table

Its rows must stay at version 1.

| Option | Result |
|---|---|
| A manifest of version 0 | Tried. pylance refuses every write, but calls the file corrupt |
| The name of version 0, contents that say version 1, and the flag for readers too | Built, for one PUT beside the upload, and withdrawn. The outside history check opens any directory whose `_versions/` is not empty, and reported five unreadable tables in one run. It is right: a reader of the bucket was told to upgrade Lance |
| Export version 1 before the reply | Chosen |

The export costs a creation up to three more store round trips, and keeps version 1 until the next
export. That version is not archived yet, which is safe, since a restore omits a table with no
archived version. A declared name gets an unreadable placeholder for version 1 (`bugs/declared-table-has-no-fence.md`).

## Tables of the last release

A registered table that has not changed has a writable head. Its primary commits an empty version
through the catalog and exports it. A PUT straight to the bucket would race with native commits for
that version number.

## Tags and branches that bypass the catalog

Neither needs a commit, so the fence let both through, and cleanup deleted their files. Now the catalog
lists `_refs/` before it marks an object of a table, and for each export. The hard part is a tag that
the table was registered with: its file stays in the bucket after the tag is deleted through Pennon.

| Option | Result |
|---|---|
| Adopt the tag into the catalog | Not built. Its version may have expired, and it does nothing for a branch |
| Compare the file's time with the registration | Only for tables of earlier releases and restored ones. S3's times have a resolution of a second, so it misses a tag made just after the registration, or during it |
| Record the registered names and versions, and read the tag files | Chosen. One LIST, and one GET for each tag file |

## Manifests of old Lance releases

Lance distrusts `physical_rows` if a manifest has no `writer_version`, and index bitmaps from before
0.8.15. The fence set a `writer_version` and kept both, so plain Lance then counted rows wrongly too.

| Option | Result |
|---|---|
| Keep the head's `writer_version` in the fence | Not built. The catalog's counts, and every generated manifest, would still be wrong |
| Recount from the files' footers | Not built. It leaves the bitmaps, which need Lance's index readers |
| Refuse, and name the Lance commit that repairs both | Chosen |

## A directory that is registered twice

Byte pages, object sizes, upload confirmations and ETags were keyed by the object's name, so a table
that was rebuilt in place was served from the old bytes. Row pages, key pages and Lance's metadata
had the table id in their keys, but were decoded from those byte pages. All keys now include the table
id, which each registration changes. That needs no invalidation, on disk or on a node that is down.
