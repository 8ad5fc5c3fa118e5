# A busy table with a short retention was never exported

Found by a model testing the operator's tools. Every export failed with "past its retention".

**Cause.** Only the archived version is exported, and it had expired before the export took its lease.

**Fix.** An export may pin the newest archived version after its expiry. Cleanup is never ahead of the
archive, so its files exist.

**Tests.** `tests/cases/retention/short_retention_stops_export.py`.

**Cost.** Two more catalog commands for such an export.
