# A pinned fetch skips the followers

Case: `cache/pinned_fetch_skips_followers.py`, an expected failure. A model found it.

**Symptom.** A cache node had a table open, and lost its link to the leader only. A REST `take` of a version committed 1 s earlier failed with 503 after 3 s, although the node reached both followers.

**Cause, by reading.** `fetch/waiting.rs` and `tables/pinned_reads.rs` in `pennon-server` call `resolve_version`, which only waits for a read barrier. The followers are asked only for a closed table, or a version below the head.

**Open.** No fix was tried, for lack of time.
