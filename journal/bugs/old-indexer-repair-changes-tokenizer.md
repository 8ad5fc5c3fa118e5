# An old indexer's repair changes a tokenizer

**Symptom.** A model found it. Beside new nodes, an indexer of `2dfe3a81` took the repair of a full-text index, and built it without `max_token_length=None` and its stop words. Searches then missed live rows [`old_indexer_repair_changes_tokenizer`].

**Cause.** Only the new worker keeps and compares the options, and the node accepted a repair from any worker.

**Fix.** The node refuses a repair, and a requested rebuild of a full-text index, whose transaction lacks `pennon.index_scan`. It still accepts an old indexer's other rebuilds, whose lost options change no filter's result, so that such purges work during an upgrade.

**Cost.** Until the indexer is upgraded, an index that needs a repair stays pending and gets no new rows, and a purge of a table with a full-text index fails.
