# `pennon tables` failed beside a drop or an overwrite

**Found.** A model testing the operator's tools found it. The command exited with 1 and listed nothing.

**Cause.** It read each listed table's status by id, and stopped at the first `TableNotFound`.

**Fix.** It follows an overwritten name, as `history` and `placement` do, and omits a table that is gone. The
REST and native listings of tables and namespaces read one snapshot, and those of failing jobs and dropped
indexes already omit such a table.

**Tests.** The case `table_listing_fails_beside_drop`.

**Cost.** Two more requests for an overwritten table.
