# A time to live on a pandas period deleted every row

**Found.** A model testing the time to live found it. `set_ttl` accepted a `period[D]` column with dates in 2040, and
all rows were deleted within seconds.

**Cause.** The check matched the storage type, so a count of days was read as Unix seconds. Filters, increments and
the choice of a vector column had the same omission.

**Fix.** Each lists the extension types that it accepts. A time to live and an increment accept none, a filter UUID and
`bool8`, and a search the fixed-shape tensor. The expiry binds its filter to the schema of every version that it reads, so a setting
that 2dfe3a81 stored deletes nothing: its check fails, with the type in the error, until `set_ttl` replaces it. Keys are unchanged.
They compare stored bytes, and already refuse a key of another extension type.

**Tests.** `cases/retention/ttl_on_period_column_deletes_all_rows.py`, and `test_unknown_extension_type_is_not_interpreted`.

**Cost.** Those calls are refused on other extension types. The rows that 2dfe3a81 deleted survive only in retained versions.
