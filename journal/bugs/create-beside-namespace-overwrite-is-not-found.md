# A create that loses to an overwrite of its namespace gets `TableNotFound`

**Found by:** a model testing concurrent creates.

**Symptom:** The error is not retryable, and names the id of a hidden table, although a retry would land.

**Cause:** The drop of a namespace removes its staged tables, and the create passed on the error of its next step.

**Fix:** A create without a `table_id` reports the loss of its staged table as `Conflict`. It costs nothing.

**Test:** The case `create_beside_namespace_overwrite_is_not_found`.
