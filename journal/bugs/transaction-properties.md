# A transaction's properties were discarded

**Found by:** a model testing Lance clients.

**Symptom:** `table.commit` dropped `transaction_properties`. Registration dropped the transactions of its
oldest and its tagged versions, so an append from a handle on a tag failed.

**Cause:** A rebased commit is a native delta, which had no properties. Those registered versions have no
delta.

**Fix:** A delta holds the properties, and the state of such a version holds its transaction.

**Tests:** The cases `rebased_commit_drops_properties` and `registration_drops_oldest_transaction`.

**Cost:** One byte in each delta and state of catalog format 4. A registration keeps 20 MiB of such
transactions.
