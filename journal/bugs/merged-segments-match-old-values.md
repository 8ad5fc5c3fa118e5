# The indexer makes old values match again

**Symptom.** A model found it. After pylance's partial `merge_insert`, a merge of `LABEL_LIST` or `ZONEMAP` segments matched old values, and a Lance `delete` removed 100 of 100 rows that did not match
[`merged_segments_match_old_values`]. Without stable row ids, a second full-text segment returned old text and repeated rows [`indexer_revives_rewritten_text`].

**Cause.** The older segment keeps the entries of the replaced column, and Lance 15 does not mask them by its own coverage in these cases.

**Fix.** The indexer builds those segments from the rows, and the primary refuses a worker's segment that would expose such entries. The catalog tracks them, and
segments of unknown origin are built again [`wrongly_merged_index_stays_wrong`]. [The decision](../stale-index-entries.md) has the options. `tests/test_index_model.py` compares each type with a scan.

**Cost.** Merges of the two types read the column. The upgrade builds them again once. No format changes.
