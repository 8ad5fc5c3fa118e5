# An index bitmap stopped the catalog

**Found by:** a model testing Lance clients.

**Symptom:** An index that covered 2^30 fragment ids stalled every leader, also after a restart.

**Cause:** The leader planned a renumbering id by id on its sequencer, failed, and repeated it.

**Fix:** A renumbering drops an index that takes the covered ids without a fragment past 2^20. That also
repairs a catalog that holds one.

**Tests:** The case `index_bitmap_stops_catalog`.

**Cost:** None.
