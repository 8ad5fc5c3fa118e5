# A cache node served commits that `force-admit` had lost

Found by a model testing the operator's tools.

**Symptom.** A cache node that was not restarted stayed ready, and returned lost rows as `latest`.

**Cause.** It renewed its subscriptions by version number, and ignored the new deltas that reused a number.

**Fix.** Before it follows a leader of another recovery epoch, it compares the transaction of each subscribed head
with the leader's, and exits if one is lost. Generated files are cached by epoch, which covers the tables that it
no longer follows. An exit at every forced admission would stop nodes that lost nothing, and a reset in place would
have to reach the state of every service.

**Tests.** The case `force_admit_leaves_stale_cache_node`.

**Cost.** One query for each open table after a forced admission. A node that was cut off until its head had
expired exits too. The leader's description of its cluster has one more field.
