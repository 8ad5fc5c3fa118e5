# Leaving the catalog

## Problem

Deregistration exported the table and then removed it if its head was still the exported version.
Eight programs made it answer 200 and leave a damaged table:

| Cause | Damage |
|---|---|
| Commits, tags and the background export ran meanwhile | An acknowledged tag was missing, or the head kept the fence |
| A repeat trusted the manifests of an earlier attempt | A tag named a deleted copy; Lance's cleanup refused the table |
| Every tag file was written again | Tags lost their metadata, and a later drop deleted them |
| Copies and deletion files had fixed names | A late DELETE removed a file of the head. After a second registration, an export claimed a tag's deletion file, and cleanup deleted it |

An earlier fix protected an export's objects by adding them to
the recorded export, which another exporter's record could replace.

## The freeze

| Option | Result |
|---|---|
| Also compare the tags, and start again | Not built. It closes one race, and never ends beside a writer |
| A flag that only the removal clears, and a job that finishes the work after a crash | Not built. A fork, or a store that refuses deletes, would freeze the table for ever |
| A lease that refuses commits, tags, exports and marks | Chosen. Expiry, renewal and release existed already |

The removal names the lease, so it proves that the table was frozen throughout. A new call ends the
earlier lease, so a repeat after a crash does not wait. The cost of thawing is that an attempt leaves
writable manifests in a live table. The catalog therefore records them before they are written, under
the head's version, and the export of any later version releases them. A background export uses the
same rule, which makes concurrent exporters safe with no lock.

## Names

| Option | Result |
|---|---|
| Rename a file only if cleanup has deleted its key | Not built. The catalog forgets a deletion after 20 minutes |
| Derive the name from the exported version | Not built. A repeat of one version rewrites the orphans of its first attempt |
| A random name for every write | Chosen |

An export still reuses the objects of the export that it replaces. It can no longer predict the names
in an existing manifest, so it reads that manifest and records them. The rule that allowed a deleted key
to be written again under a newer lease remains only to replay logs of format version 2.

Manifests have fixed keys. I first relied on reading them back, but that does not cover a DELETE that
arrives after the call, and cleanup's one bulk request holds a tag's manifest beside its copy. Cleanup
now deletes a manifest only when its version can never be tagged again. Keeping only the manifest would
leave a version that names deleted files, which fails a later registration, so cleanup reads such a
manifest and keeps its files too. That costs a listing for each check of a table with an expired,
pinned version, a read for each such version that has a manifest, and the storage of its copies.

## Late requests of a failed attempt

With a proxy that held one request of a failed attempt until the next attempt had finished, a late PUT
moved a tag back, and a late DELETE removed a tag that had been created again.

| Option | Result |
|---|---|
| Conditional PUTs | Chosen for manifests and tags. They need no bound on the delay, but stop neither a DELETE, nor the creation of a tag that was deleted since, nor a PUT on a tag that has moved back |
| Conditional DELETEs | Not built. The store client has none, and a store that ignores the condition does so silently |
| Delete only after the table has left the catalog | Not built. After a crash nobody would finish the work |
| Every repeat waits | Not built. With the same tags, a late request does what the repeat does |
| A repeat waits if the tags have changed | Chosen. The catalog refuses the lease for 40 s after the first change, and the node asks again |

The renewal's timeout now counts from the previous renewal, so a node that resumes after a pause stops
before it sends anything. Three late requests can still do harm:

- A request that no condition stops, if the store applies it over 25 s after its connection closed.
- The same request, if a Lance client changes that tag in the bucket right after the deregistration.
- The PUT of a background export that outlives a whole call. It leaves an old read-only manifest, which
  stops Lance's cleanup.

## The model test

`lifecycle` used to exempt the objects of a refused export from its leak check. It now exempts none,
pauses or crashes after any step of an export or a deregistration, and counts a deleted key as lost
even if it is written again. It plays the cache node's steps against the real catalog, and writes no
tag files; `tests/test_deregistration.py` covers the cache node's own code.

600 seeds of `lifecycle` and 200 of `lifecycle-faults` passed, with 1,726 finished and 1,954 interrupted
deregistrations. I then disabled one rule at a time:

| Disabled | Failing seed | Reported as |
|---|---|---|
| Keeping the manifest of a retained or pinned version | 0 | Data loss |
| Keeping the files that such a manifest names | 3 | Data loss |
| Keeping protected objects | 3 | Data loss |
| Refusing to protect a marked object | 11 | Data loss |
| Recognizing a writable manifest as Pennon's after a restore | 12 | Leak |
| Listing released objects of an interrupted export as garbage | None in 100 | The sweep of orphans deletes them too |
