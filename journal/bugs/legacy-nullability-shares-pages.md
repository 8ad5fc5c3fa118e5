# Rows of a legacy table depended on which version had filled the cache

**Found by:** a model comparing `get` with scans.

**Symptom:** After a string column became nullable, `get` returned `''` where the scan had a null, or the reverse.

**Cause:** Lance reads the empty strings of a nullable legacy field as nulls, but the hash in the page keys ignored nullability.

**Fix:** The layout hash of a legacy table includes nullability, and has its own seed, so no page of the previous release matches. Page keys are in no message.

**Tests:** The case `legacy_nullable_keeps_cached_rows`.

**Cost:** A legacy table's rows are read again after the upgrade, and after a change of nullability.
