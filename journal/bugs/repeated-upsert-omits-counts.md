# The repeat of an upsert lacked its counts after a drop

Found by a model testing repeated requests.

**Symptom.** A repeated `merge_insert` had the first version, but no `num_updated_rows` or `num_inserted_rows`.

**Cause.** The node counted the rows of the commit's delta, which the catalog sent only for a retained version of a live table.

**Fix.** A node that lacks the delta asks the catalog for the count, which it also gives for a dropped table or an expired version.
A large delta is no longer sent for it. The counts are still omitted if the catalog becomes unavailable between the commit and that query.

**Test.** The case `repeated_upsert_omits_counts`.

**Cost.** Node protocol 9.
