# A purge kept the blobs of a dropped column

Found by a model that tested the system.

**Symptom.** `data/<file>/<id>.blob` stayed in the directory of a registered table, with every value.

**Cause.** The purge deleted only the objects that it knew, and passed over all others.

**Fix.** It deletes the blobs of a data file that is gone. Any other unknown, non-empty object under `data/` fails the purge, after it has erased the rest.

**Tests.** `purge_keeps_dropped_blobs`.

**Cost.** A user's own file under `data/` must be moved.
