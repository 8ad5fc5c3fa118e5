# Pages of one query overlapped

**Found.** A model testing `QueryTable` found a row on two pages, and a nearer one on none.

**Cause.** A page searched for `k + offset` rows, and the probes grow with that number.

**Fix.** A page with an offset first repeats the first page's search, and then scans those probes. If they have too few rows, those of each further round of probes
follow them, whatever their distances, so no earlier page would change. Probes that do not depend on `k` were the other option, and would lower the recall of a large `k`.

**Tests.** `cases/indexes/offset_pages_repeat_rows.py`, and `test_pages_have_each_row_once`.

**Cost.** Two scans for a page with an offset, and a deep page has the recall of the first page's probes. `SearchRequest` has a field `offset`, which a node of
2dfe3a81 ignores. Pages can still differ while a node loads an index or assigns new rows, or if a sign code skips a row in one search only.

**Open.** The last is the expected failure `sign_codes_overlap_pages`, in which a model saw 1 and 2 of 300 queries overlap. The threshold of the sign codes depends on `k + offset`. No fix was tried.
