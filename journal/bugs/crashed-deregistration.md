# A crashed deregistration left a live table without its fence

Found by a model testing crashes during deregistration. pylance appended straight in the bucket, and Pennon
never showed the row. The fence was also absent after a store failure in a create.

**Cause.** The head was made writable before the table left the catalog, and only the next export fenced it
again.

**Fix.** The head keeps its fence until the removal is archived. The fence is now a suffix of the manifest's
message, which the node, or after a crash the catalog's cleanup, overwrites with padding of the same size. A
failed call no longer commits an empty version. An earlier export after the thaw was not built, because it
only shortens the window. A create repeats a failed fence in the background.

A declared name has no version and still no fence; `journal/fence.md` has the two attempts that failed. The
policy in `deploy/` covers it.

**Tests.** `tests/cases/exports/crashed_deregistration_allows_fork.py` and `tests/test_fence_faults.py`. Two
tests of `tests/test_deregistration.py` waited for the empty version or for a writable head. They now demand
that a direct write is refused at once.

**Cost.** One more GET and PUT of the head's manifest. After a crash between the two steps, the directory is
read-only until a round of cleanup.
