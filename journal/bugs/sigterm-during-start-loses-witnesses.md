# SIGTERM during a start loses the shutdown record

Case: `consensus/sigterm_during_start_loses_witnesses.py`, an expected failure. A model found it.

**Symptom.** With one of three voters down, a second got SIGTERM during its start, and exited with status 0. After its next start it waited for the voter that was down, and every commit failed.

**Cause, by reading.** Its first probes consume the shutdown record (`admission/clean_shutdown.rs` in `pennon-raft`), and a voter that is not yet admitted writes no new one (`node/mod.rs`).

**Open.** No fix was tried, for lack of time.
