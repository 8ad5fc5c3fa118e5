# `optimize_indices` was refused after a renumbering

**Found by:** a model testing Lance clients.

**Symptom:** Every merge into an index that had outlived a renumbering failed.

**Cause:** The check took `dataset_version` as the start of the build, and a merged segment inherits it from
its oldest source.

**Fix:** For a segment with the name and version of a kept one, the check uses the transaction's read version.

**Tests:** The case `renumbering_blocks_optimize_indices`.

**Cost:** None.
