# A dictionary of Booleans could not be fetched

**Found.** A model testing the clients found it. Every take of a pandas categorical of Booleans failed
with `Internal`.

**Cause.** Arrow's cast builds dictionaries of only some value types.

**Fix.** Where the cast fails, `dictionary.rs` finds the distinct values with Arrow's row format. Reads
and writes share it. Clients decode rows, so they need the new release too.

**Tests.** `cases/clients/boolean_categorical_cannot_be_fetched.py`, and `test_stored_rows.py` for writes.

**Cost.** None for other types.
