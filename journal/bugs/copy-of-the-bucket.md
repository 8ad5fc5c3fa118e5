# A node accepted a copy of the bucket

Found by a model testing the operator's tools.

**Symptom.** A cache node acknowledged commits whose files were only in a copy, and a voter archived to one.
`AWS_ENDPOINT_URL_S3` overrode `store.endpoint`. A cache node also could not start while the store throttled writes.
A bucket name with a key prefix passed every check, although no listing, and so no restore, worked.

**Cause.** Nodes compared only objects that never change. The store client read every `AWS_*` variable. The probe of
conditional PUT preceded the first read.

**Fix.** A node writes a random token, which a verified voter must read. After a full restart a majority of the
voters decides. A cache node that cannot write its token within 5 s serves reads, and its store refuses
writes until the check has passed. A marker that the leader rewrites periodically would need no write
by the node, but would accept a replica that keeps up. The token must also appear in a
listing. Only the variables for credentials are read.

**Tests.** The cases `cache_node_accepts_bucket_copy`, `voter_accepts_bucket_copy`, `bucket_with_prefix_cannot_be_restored`,
`environment_overrides_store_endpoint` and `restart_needs_store_writes`.

**Cost.** A few store requests at each start, and on cache nodes after each change of leader. A restarted voter
archives nothing until another voter reaches the store.
