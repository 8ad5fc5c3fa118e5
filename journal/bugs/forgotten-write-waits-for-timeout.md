# A write with a forgotten id was repeated until its timeout

Found by a model testing forced admissions.

**Symptom.** Writes in flight during a forced admission returned after 60 s, although the cluster had recovered in 4 to 12 s.

**Cause.** The restore raises the transaction floor. The catalog's `OutcomeUnknown` for an id below it is final, but the cache node
repeated it for 5 s, and the native client for its whole timeout.

**Fix.** Both return that error at once, for writes and commands. They recognize it by its text, since released clients could
decode neither a new kind nor a new field. The client still waits for a pending attempt on a healthy node.

**Test.** The case `forgotten_write_waits_for_timeout`.

**Cost.** That text is now part of the protocol. Released clients still wait.
