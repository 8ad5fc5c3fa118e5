# The repeat of a landed write got `Unavailable`

**Found.** A model reading the promises suspected it, and another reproduced it: over REST while the catalog was down, and through
a second native client while the cache node was down. That error means that no attempt can land, so the caller may write again with a new id.

**Cause.** A node or a client considered only the attempts that it had made itself.

**Fix.** Neither can know of the others in an outage or an overload. So a request whose caller gives the `transaction_id` gets
`OutcomeUnknown` instead of `Unavailable` or `Overloaded`.

Models testing earlier versions of that fix got a definite `Unauthenticated` and `LimitExceeded` through a second native client, and
`Unavailable` through the client that had created an id which another had sent. The record of created ids is gone.
A dropped table would then stay unknown for ever, so the client reports such an error if it is the recorded outcome of the id.
`PermissionDenied` and `LimitExceeded` have [their own rule](permanent-refusal-stays-unknown.md).

**Test.** The cases `unavailable_repeat_denies_landed_write`, `second_client_repeat_gets_definite_error`,
`creator_of_id_denies_other_clients_write` and `refusal_with_own_id_stays_unknown`.

**Cost.** First attempts with an id get `OutcomeUnknown` in an outage too, and the cause only in the message. A refusal takes one more request,
`CheckRejection`. With a node that lacks it, the outcome stays unknown.
