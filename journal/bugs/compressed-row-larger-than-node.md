# A compressed row or key was larger than the node

**Found by:** a model testing [rows larger than the node](row-larger-than-node.md). The first refusal was [undone](refusal-by-estimate.md), because a value can contain zstd frames.

**Symptom:** A node of 128 MiB reached 355 MiB for a value of 150 MiB, and 661 MiB for a key of 300 MiB in a Lance commit.

**Cause:** The node knew no lower bound of a compressed value, and the checks of keys had no limit.

**Fix:** An estimate beyond the node causes a read with exact requests. A request counts only if it lies in a page whose layout says that Lance compressed each value with zstd,
and if it is a chain of whole frames from its start to its end. Frames inside a value are thus skipped. The checks of keys refuse by the same bound.

**Tests:** The cases `compressed_row_larger_than_node` and `key_larger_than_node`. `zstd_frames_inside_values_are_read` and `stored_zstd_file_makes_row_unreadable` check that no other row is refused.

**Cost:** A row that a node answered by exceeding `memory_bytes` is refused, as an uncompressed one of that size already was. A larger node and Lance clients read it.
A row with misleading frames is read twice.

A model testing the fix found that the refusal failed every merge of the row's table, since its tiny file joined each. A merge now
leaves out a source that exceeds a limit, as it does one that cannot be encoded (`refused_row_stops_compaction`).
