# A restore brought back a time to live that had been ended

**Found by:** a model reading the code. The case confirmed it.

**Symptom:** `set_ttl(None)` returns, and the catalog is lost before the next archive. The restored cluster deletes the rows at once.

**Cause:** The setting was lost like any recent commit, but this loss destroys other data.

**Fix:** `set_ttl` returns once it is archived, as a deregistration does. It takes effect before that wait, and a later change does not wait behind it. Pausing all expiry after a
recovery was rejected: it needs a command to resume, and breaks the promise that the setting survives.

**Test:** The case `restore_resumes_ended_ttl`.

**Cost:** One archive for each call. While the leader cannot write to the store, the call gets `OutcomeUnknown`.

The first fix wrote one archive for each call. Another model's case `concurrent_ttl_changes_time_out` had 231 of 300 concurrent calls time out. A call now returns once any archive has its metadata version.
