# A deleted key found another row after a renumbering

**Found.** A model testing the system found it. Without stable row ids, `get` of a deleted key returned
a later row, and a delete of that key removed it.

**Cause.** Resident keys keep the entries of deleted rows, and rely on row ids never recurring. A
renumbering that moved no fragment let the new index inherit them, and then row addresses were used
again.

**Fix.** An index inherits no keys across a renumbering.

**Tests.** `cases/compaction/renumbering_revives_deleted_key.py`.

**Cost.** The keys are loaded again after each renumbering.
