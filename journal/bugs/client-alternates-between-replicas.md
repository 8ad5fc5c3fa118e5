# A write alternated between two replicas that could not reach the store

**Found by:** a model testing partitions.

**Symptom:** A native write timed out after 60 s, although a third node could commit it.

**Cause:** Each health check reset the list of tried nodes, and a refusal took longer than one interval.

**Fix:** A request remembers its failed nodes until no other is left. The case's write landed after 21 s.

**Test:** The case `client_alternates_between_replicas_without_store`.

**Cost:** A request that fails slowly on every replica now reaches a node that must load the table. Each write still tries the
replicas first, and loses 10 s on one that has not noticed its outage, and 2 s afterwards.
