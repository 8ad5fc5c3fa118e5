# Only the primary lists a build's error

**Symptom.** A model found it. `list_indexes()` had no `error` on about half of the connections [`list_indexes_hides_build_error`].

**Cause.** Each node answered from its own failures.

**Fix.** The node asks the primary, for RPC and REST, from cluster version 7 on.

**Cost.** One request between nodes for a listing.
