# Purged bytes returned to the cache

Found by a model that tested the system.

**Symptom.** The highest key of a paged table was on a node's disk again seconds after its purge. By reading, a promotion to RAM, or a slow load, could also restore an erased extent.

**Cause.** The list of key directories, with their bounds, stayed in memory. `remove_all` released an extent's revision before it removed the extent. The erasure did not wait for running loads.

**Fix.** The erasure clears the directories, after any running build. It holds the revision's lock, and first waits for the table's loads.

**Tests.** `purged_extreme_key_returns_to_cache_disk` and `erasure_waits_for_the_selected_loads`. No test races a promotion.

**Cost.** None: the directories' pages were erased before too.
