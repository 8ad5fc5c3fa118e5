# A revoked key finished a Lance commit or a deregistration

**Found by:** a model testing revocation.

**Symptom:** A `version/create` that waited for a slow peer, and a deregistration on a slow store, took effect seconds
after their key's revocation was acknowledged.

**Cause:** Both checked the key only at the start of the request.

**Fix:** Both check it again before they send their command, as native writes do, and a commit at each attempt.

**Tests:** The cases `revoked_key_commits_staged_version` and `revoked_key_finishes_deregistration`.

**Cost:** A read barrier, if the node's last one is over 250 ms old. None for the root key.
