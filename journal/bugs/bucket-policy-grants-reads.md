# The bucket policy granted reads of every table

Found by a model following the upgrade steps on MinIO.

**Symptom.** An identity that could use only `logs/*` read every tenant's table once it had the policy.

**Cause.** The policy, written for direct readers, had an `Allow` on the whole bucket, and the manual attaches it to every identity.

**Fix.** It only denies. The manual also says that a deregistered table under `tables/` must be copied before it is written.

**Test.** `test_bucket_policy_grants_nothing`.

**Cost.** A direct reader needs a grant of its own.
