# A forked child hangs in the import of pylance (open)

**Found by:** a model that followed a lead.

**Symptom:** A process forks during another thread's first `to_lance()`. The child connects again, as the manual says, and its `to_lance()` never returns.

**Cause:** The fork copies CPython's held lock of the module `lance`.

**Tried:** A lock around that import, for which a fork handler waits, passed the case in 3 of 3 runs. It was not kept: the handler would wait for the
imports of other packages, while the forking thread may hold locks that they need. It also leaves a fork during pylance's next step unsafe. pylance itself warns
at each fork that it is not fork-safe.

**Test:** The case `forked_child_hangs_in_lance_import`, which is expected to fail.
