# A repeated index request lands twice

**Symptom.** A model found it. After a pause of the primary for 1 s, a repeat of `drop_index` removed a later index [`repeated_drop_index_removes_new_index`].

**Cause.** `ChangeIndex` had no transaction id. Of the other requests that are new since 37f4610, writes and commands have one, an indexer's requests are sent once, and a late purge
gives up no version unless it is polled. But `set_ttl` was refused before the catalog saw its id, so a delayed copy could land, and the repeat of one that had landed could fail [`refused_set_ttl_lands_later`].

**Fix.** `ChangeIndex` and its REST routes have an id. A refusal of either request is recorded as the outcome.

**Cost.** A `create_index` that equals the pending request commits an empty version. A client or a primary of 2dfe3a81 still ignores the id.
