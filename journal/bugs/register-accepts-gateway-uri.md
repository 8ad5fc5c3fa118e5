# A registration adopted another table than its URI named

**Found by:** a model testing the operator's tools.

**Symptom:** With `store.key_prefix = "prod"`, `s3://pennon/imports/t.lance` registered the table at `s3://pennon/prod/imports/t.lance`.

**Cause:** The route also accepted the gateway's bucket name, which can be that of a real bucket.

**Fix:** It accepts only URIs under the store's root, which is what `deregister` returns.

**Tests:** The case `register_uri_outside_prefix_adopts_other_table`.

**Cost:** The undocumented use of a gateway URI is refused, unless it is also the store's.
