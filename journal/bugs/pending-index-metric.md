# A search ranked by L2 until a requested index was built

**Found.** A model testing searches found it. After `create_index(metric="cosine")`, the same search changed its metric at the build. With two
indexes of different metrics, the default changed back and forth.

**Cause.** The default was that of the first built segment, and merges reorder the segments.

**Fix.** A request counts, in place of the index that it will replace. If the column's indexes differ, a search must set `metric`. The oldest index was the
other option, but no order survives a rebuild, and the first name would let a new index change the default silently.

A model then found that a request which can never be built refused every default search [`unbuildable_index_request_breaks_searches`]. So beside a built index,
an additional one counts only once it is built, and a request with `hamming` or an invalid `num_sub_vectors` never counts. A replacement whose build fails for another reason still sets the metric.

**Tests.** `cases/indexes/pending_index_searches_with_l2.py`, and `test_default_metric_is_that_of_a_requested_index_and_must_be_unique`.

**Cost.** While an index with a new metric is pending, a default search compares all rows, and is refused above 2 GiB of vectors.

**Open.** A model found that a replacement which can never be built, such as `IVF_SQ` with an invalid `num_sub_vectors`, sets the default metric until it is dropped.
No fix was tried, for lack of time. `unbuildable_replacement_changes_metric` is an expected failure.
