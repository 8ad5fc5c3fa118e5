# A rename of its column ended a time to live

**Found.** A model testing the time to live found it. After pylance's `alter_columns`, expired rows stayed, with no error.

**Cause.** The setting names its column, and the catalog removed it when that name was replaced.

**Fix.** A commit lists its renames in `Change::renamed_columns`, and the catalog renames the setting. A rename keeps the field id,
the type and [the data files](rollback-moves-ttl.md). A field id in the setting was the other
option. The catalog does not decode schemas, so `describe` and a drop would still need the names.

A node whose copy of the cluster version is below 7 asks the catalog before it omits a rename. A model found that a rename within a heartbeat of `upgrade finalize` otherwise ended the setting.

**Tests.** `cases/retention/column_rename_ends_ttl.py`, `test_time_to_live_follows_its_column`, and
`test_time_to_live_does_not_move_to_a_column_that_had_its_field_id`. The second expected `None` after a rename before.

**Cost.** A field of a delta and a rule, both from cluster version 7. Before that version a rename still ends the setting, and an ended one
cannot be recovered.
