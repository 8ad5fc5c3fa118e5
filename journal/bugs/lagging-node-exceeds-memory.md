# A node that had missed a bulk load exceeded its memory

Found by a model testing the core under pauses.

**Symptom.** A node of 256 MiB was paused while 330 MB of keys were committed, and reached 557 to 567 MiB when it resumed.

**Cause.** The feed sent it the table's whole history in one message, or every missed delta, faster than it indexed them.
Only the history of a new subscription was truncated.

**Fix.** One renewal of subscriptions gets at most 32 MiB of large deltas. A table beyond that is installed again,
from a history without them. That history is now encoded on a blocking thread.

**Test.** The case `lagging_node_exceeds_memory`: 231 MiB. With half of the commits, 278 MiB before and 231 after.

**Tried and dropped.** Ending a session after 2 s with a large queue, for pauses under the session's 10 s. A pause of 8 s
with 140 MB of keys reached 234 MiB without it.

**Cost.** The node builds that table's index again, and asks the catalog for the versions that it skipped. Unmeasured.
