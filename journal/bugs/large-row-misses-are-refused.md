# Concurrent misses of very large rows are refused on a small node (open)

**Found by:** a model testing large rows.

**Symptom:** Six readers of rows of 15 MiB on a node of 256 MiB had 24 to 38 of 80 gets refused, and one reader none. Hits and writes were not refused,
and the node stayed within its memory.

**Cause:** Such a load takes all of the pool `loads`, so they run one at a time. A miss is refused while a load has waited 500 ms for memory,
as the manual says.

**Tried:** No fix was built. A longer queue or a larger pool would change the shedding of all misses, which needs the overload benchmarks.

**Test:** The case `large_row_misses_are_refused`, an expected failure.
