# A prepared edit of one row exceeded the limit on JSON

**Found.** A model testing the Python client found it. After an upsert of 300,000 keys in random order, `table.commit`
refused each delete or update of a row of that fragment.

**Cause.** The client sent the row ids and the lineage of each edited fragment, which the server does not read.

**Fix.** It omits them, and the lineage of new fragments.

**Tests.** The case `one_row_rebased_commit_exceeds_json_limit`.

**Cost.** None.

## A bulk update

An update of 299,000 rows in random order still exceeded the 8 MiB, with 36 bytes of JSON for each row id. The client now
encodes them as one segment if that is shorter, 11 bytes each. The binary transport's limit, which also bounds the fragments of
an append or a delete, follows the node's memory: 26 MiB for 1 GiB. The REST route keeps its 8 MiB.
The case `bulk_rebased_update_exceeds_json_limit` updates 1,000,000 rows. The new encoding took under 50 ms for 299,000.
