# A rollback after a purge is refused

**Symptom.** A model found it. After a purge, a rollback that undid a retraining or a `drop_index` failed with `Expired` [`rollback_after_purge_is_refused`].

**Cause.** The [check of late indexes](late-index-restores-purged-rows.md) compares a segment's source version with the first version that the purge retains. The purge's own segments are older than that.

**Fix.** The segments of a rollback to a retained version count as built from that first version. They are not simply exempt: while a later purge runs, its start is the floor, and a rollback must not bring back a segment that it has replaced.

**Cost.** None.
