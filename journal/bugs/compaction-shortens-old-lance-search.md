# A compaction shortened the searches of Lance 14

**Found by:** a model testing Lance clients.

**Symptom:** After a delete and Pennon's compaction, a vector search of pylance 14 for 10 neighbors returned 2.

**Cause:** The index's coverage moved to a fragment without deletions. Lance 14 then builds no mask for the index's
entries of deleted rows. Lance 15 builds one whenever a fragment has been removed.

**Fix:** The coverage keeps the id of one source with deletions, unless it already names a removed fragment. An index
that an earlier release or a Lance client compacted stays affected until it is built again.

**Tests:** The case `compaction_shortens_old_lance_search`.

**Cost:** Lance 14 builds that mask for each version that it searches. Not measured.

A lead of wrong results from pylance 14's JSON, text and label indexes was not reproduced. JSON, inverted, n-gram and label-list queries of
pylance 14.0.3 and 15 matched a model of 400 to 450 rows after upserts, deletes, index optimization and compaction: in plain Lance, through the
gateway and with native writes, with and without stable row ids. Lance 14 refuses a JSON index with stable row ids. No run had a renumbering.
A model testing the clients later found the probable cause: after upserts and `optimize_indices(num_indices_to_merge=0)`, pylance 14.0.3 answers bitmap, label and
full-text queries wrongly on local files too.
