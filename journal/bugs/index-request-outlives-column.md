# An index request does not follow its column

**Symptom.** A model found it. A request that was pending during a rename or a drop of its column failed for ever [`index_request_outlives_column`].

**Cause.** It stored the column's name.

**Fix.** A second key has the field id, because 2dfe3a81 ignores a request with an unknown field. A request follows its field, and is ignored once that is dropped. One without the key follows the former names of the fields.

**Cost.** The primary removes an ignored request within 15 s while an indexer polls, as one version.
