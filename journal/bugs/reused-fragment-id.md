# A reused fragment id hid live rows

**Found by:** a model testing Lance clients.

**Symptom:** A Rewrite gave its output the id of a removed fragment. Scans returned the rows, `take` and `get`
did not, and their keys could be appended again.

**Cause:** The row locator still held the id for older versions, and took the fragment for one that it knew.

**Fix:** Such a commit starts a new row index. A refusal is not possible, because a table does not record
which of its reserved ids were used.

**Tests:** The case `rewrite_reusing_fragment_id_hides_rows`.

**Cost:** One rebuild of the index for such a commit.
