# LanceDB's `merge_insert` fails on a table with a primary key (open)

**Found by:** a model testing LanceDB.

**Symptom:** "Primary key column and all its ancestors must not be nullable", unless the input is cast to
`table.schema`. Nothing is written. A local table with a declared key fails alike, and one without the key's
metadata does not.

**Cause:** LanceDB 0.42 gives its input the field metadata of the table, and keeps the input's nullability. Lance
refuses that schema in the client, before any request.

**Fix:** None. By Lance's source, a manifest could declare the key by its protobuf field alone, and the Arrow schema
would lack the metadata. That was not built: a table that is written from `dataset.schema` or `to_table()` would then
lose its key with no error, where today a call fails and names its cause.

**Tests:** The case `lancedb_upsert_on_keyed_table`, an expected failure.

**Cost:** None.
