# A JSON index of pylance 10 stops a table's other indexes

**Symptom.** A model found it. A `LABEL_LIST` index stayed pending beside a JSON index to which pylance 10 had added a segment [`old_json_index_stops_other_indexes`].

**Cause.** The worker called `describe_indices`, which describes every index, and fails on segments whose type URLs differ.

**Fix.** The worker takes the type, the coverage and the requested partition count from the job's segments.

**Open.** The rebuild of a vector index still takes its options from `describe_indices`, and pylance cannot describe one index alone. In such a table, a purge fails, and a vector index with `num_partitions` gets
new segments but no new model [`old_json_index_stops_vector_retraining`]. Drop the JSON index, or create it again. Decoding all options from the details message should fix it, and was not tried.

**Cost.** None.
