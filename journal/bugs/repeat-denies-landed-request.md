# A repeat denied a request that had landed

Found by a model testing the clients.

**How it showed.** The repeat of a REST drop, rename or tag change got 404, or the advice to use a new id,
which dropped the next table (`repeated_drop_or_rename_denied`, `rest_repeat_denies_drop`). A repeated batch
commit got `Conflict`, so its rows were appended twice (`repeated_batch_commit_denied`). A rejection changed
its kind after a drop (`repeated_rejection_differs`). A namespace was created under a 503
(`unavailable_namespace_create_lands`).

**Cause.** Routes resolved the name, or authorized the table id, before the transaction id was looked up.
Others took a step that could fail after the change.

**Fix.**

| Route | Now |
|---|---|
| Commands on a table | A refusal for the table's absence or namespace (`repeated_tag_command_denied_after_move`) goes through the log, where it finds the first outcome. The digest holds a hash of the request by name beside that of the command by id. Either matches, so stored digests stay valid |
| `create` with `exist_ok`, or `overwrite` by a write key | The catalog decides whether the name is taken |
| `version/create` and batches | The commit's id derives from the staged key. After any failure the node compares it with the id of the version |
| Rejected writes | They are found like commits, and keep their kind after a deregistration or a rename. Whether an overwrite makes `TableNotFound` a `Conflict` is recorded under a derived id |
| Namespace `create`, `declare` | Nothing after the command returns a definite error |

Matching by the id alone was rejected: it would give one request the outcome of another.
`tests/test_repeated_commands.py` has the variants with tenants' keys.

**Cost.** One more log entry for a `TableNotFound` with a transaction id, and a lookup of one delta for a failed
Lance commit. Unmeasured.

**Limit.** A request that revoked its own key gets 401 on its repeat.

A repeat of `version/create` or of a batch still got a definite refusal once one of its tables was renamed, dropped or
overwritten (`repeated_batch_commit_denied_after_drop`). Before such a refusal the node now asks the catalog which
transaction made that version in the manifest's directory, and answers `OutcomeUnknown` if it was this one.
