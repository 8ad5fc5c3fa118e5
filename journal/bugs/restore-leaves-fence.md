# Open: a restore can leave a deregistered table fenced

Found by a model testing the fix in `crashed-deregistration.md`. A deregistration fails at its last PUT, and every
catalog disk is lost before the next round of cleanup. The directory stays read-only, and loses nothing.

**Cause.** The archive omits deregistered tables, so the restored catalog does not remove the fence.

**Fix.** Not tried yet: archive the location, version and timestamp until the fence is gone. Registering and
deregistering the table repairs it.

**Tests.** `tests/cases/promises/restore_leaves_deregistered_table_fenced.py`, an expected failure.
