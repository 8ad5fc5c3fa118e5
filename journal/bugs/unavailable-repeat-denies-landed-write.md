# The repeat of a landed write got `Unavailable`

**Found.** A model reading the promises suspected it, and another reproduced it: over REST while the catalog was down, and through
a second native client while the cache node was down. That error means that no attempt can land, so the caller may write again with a new id.

**Cause.** A node or a client considered only the attempts that it had made itself.

**Fix.** Neither can know of the others in an outage or an overload. So a REST request with a `transaction_id`, and a native write with an id that its
client did not create, get `OutcomeUnknown` instead of `Unavailable` or `Overloaded`.

A model testing that fix got a definite `Unauthenticated` and `LimitExceeded` through a second native client. That client now treats
an id that it did not create exactly as a repeat of its own.

**Test.** The cases `unavailable_repeat_denies_landed_write` and `second_client_repeat_gets_definite_error`.

**Cost.** First attempts with such an id get 504 too, and the cause only in the message. A native client records each id that it creates. Unmeasured.

**Open.** A client that created an id does not know that another client has sent it (`creator_of_id_denies_other_clients_write`).
Not yet tried: treating every id that a caller passes as a repeat.
