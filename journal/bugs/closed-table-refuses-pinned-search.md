# A closed table refuses a pinned search

Case: `cache/closed_table_refuses_pinned_search.py`, an expected failure. A model found it.

**Symptom.** A node had closed a small table, and two of three voters were killed. A pinned fetch was answered from the packed history, but a search and a REST `count_rows` of the same version failed with `Unavailable`.

**Cause, by reading.** `search/mod.rs` and `api/rest/versions.rs` in `pennon-server` call `open_table`, which needs a leader. Fetches call `open_table_for_fetch`.

**Open.** No fix was tried, for lack of time.
