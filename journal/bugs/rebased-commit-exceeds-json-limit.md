# A prepared edit of one row exceeded the limit on JSON

**Found.** A model testing the Python client found it. After an upsert of 300,000 keys in random order, `table.commit`
refused each delete or update of a row of that fragment.

**Cause.** The client sent the row ids and the lineage of each edited fragment, which the server does not read.

**Fix.** It omits them, and the lineage of new fragments. The row ids of the rewritten rows remain: an update of
100,000 rows in random order landed, and one of 299,000 exceeded the limit.

**Tests.** The case `one_row_rebased_commit_exceeds_json_limit`.

**Cost.** None.
