# LanceDB's add fails on a keyed table with an embedding function

Case: `lance/lancedb_embedding_add_on_keyed_table.py`, an expected failure. A model found it.

**Symptom.** A LanceDB table with an embedding function was registered with a primary key. Every `add` of dicts then raised "Primary key column and all its ancestors must not be nullable", also after the deregistration.

**Cause, by reading.** The registration adds the field metadata `lance-schema:unenforced-primary-key`, which Lance refuses to remove. The error is that of `lancedb_upsert_on_keyed_table`. It was not traced inside LanceDB.

**Open.** No fix was tried, for lack of time.
