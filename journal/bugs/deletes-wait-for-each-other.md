# Large deletes waited for the memory of each other's requests

Found by a model testing the fix of [a delete that waited for its own request](delete-waits-for-own-message.md).

**Symptom.** Ten clients each deleted 800,000 keys through an idle node of 384 MiB. About half timed out after 60 s.
So did a single large delete while `tracked` exceeded its share.

**Cause.** The transport holds a large message in `large` until the reply, and the write then waited in the same pool. It could need the
memory of another waiter's message, or queue behind a bulk load that needed its own. Only the timeout of 10 s ended that.

**Fix.** Every step of a native write or creation passes its message's size to `reserve_with_message`. One holder of a large message waits
at the front of the queue, and a second gets `Overloaded` at once, which releases its message. The transport admits no large message while
anyone waits, so the rest of the queue cannot starve. The waiter's own message no longer prevents it from borrowing from the other pools.

**Tests.** The cases `deletes_wait_for_each_other` and `delete_waits_for_tracked_memory`, and `first_step_with_a_large_message_precedes_the_queue_and_the_second_is_refused`.
Upserts have the same cause by reading, but 32 clients with messages of 2 MB did not show it on a node of 128 MiB.

**Cost.** A refused client sends its message again, also where a wait would have succeeded.

[Lance commits](lance-commits-wait-for-each-other.md) had the same bug.
