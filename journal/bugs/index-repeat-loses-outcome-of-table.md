# A repeated REST index change loses its outcome with its table

**Symptom.** A model found it. A drop that got 404 for a missing table removed an index of a later table on its repeat. A `create_index` that had landed was refused after a drop or an overwrite [`index_repeat_loses_outcome_of_table`].

**Cause.** The routes resolved the name, and neither recorded that refusal nor looked up the transaction id.

**Fix.** They find the table of an earlier attempt as writes do.

**Cost.** One query of the leader for a request with `transaction_id`.
