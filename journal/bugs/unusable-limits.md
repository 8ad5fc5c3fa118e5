# Nodes accepted limits that cannot work

**Found.** A model testing the operator's tools found it. Zero for `store.retry_timeout_ms`,
`gateway_credential_lifetime_s` or `max_connection_count` broke requests, and the last panicked at 2^63 - 1.

**Cause.** The values were not validated.

**Fix.** A node refuses them at start-up, and names the key.

**Tests.** The case `unusable_limits_are_accepted`.

**Cost.** A node with such a value no longer starts.
