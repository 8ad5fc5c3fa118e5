# A purge changes or breaks indexes

**Symptom.** A model found it. After a purge, a full-text index lacked `max_token_length=None` and its stop words, and missed live rows [`purge_changes_tokenizer`]. A purge failed on an untrained vector index
[`purge_fails_on_untrained_index`] and on a JSON index [`purge_stops_json_index`], which then got no further row.

**Cause.** The worker translated an index's description back to arguments of pylance, and knew only some. The failed request stayed in the table.

**Fix.** Lance now derives the options of a scalar index [from its files](../stale-index-entries.md). A vector index takes them from its details. The worker compares the old and the new
details before it commits. A purge withdraws a request that has failed three times, and its request no longer replaces a user's or revives a dropped index.

**Cost.** None. Options that an earlier purge has lost cannot be recovered: create that index again. A vector index with an option that pylance cannot set, such as the matrix rotation of `IVF_RQ`, fails the purge.
