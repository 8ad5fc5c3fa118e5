# Repeats were read with a later schema, or could not be made

Suspected by models that read the code, and reproduced by the model that fixed them.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| The Python repeat of a landed write got `InvalidInput` after a change of columns, once its version had expired or its table was dropped | The client took the schema from a snapshot of the commit's version, and used its cached one if that failed | The catalog returns the definition at the commit with the outcome. If it cannot be asked, the call raises `OutcomeUnknown` | `repeat_denied_without_its_version` |
| After a Lance overwrite changed the key, a REST repeat got `InvalidInput` or `OutcomeUnknown` | Its keys and `on` were parsed with the head's schema | The same definition | `rest_repeat_denied_after_key_change` |
| A REST create or command reported `OutcomeUnknown` without the id that the node had chosen | Only three routes added it | Creates, commands and `commit_transaction` add it too | `unknown_outcome_omits_transaction_id` |
| The repeat of a batch that had lost a race got `InvalidInput` | The first error won, and the other tables' manifests were no longer staged | A `Conflict` takes precedence | `repeated_batch_conflict_differs` |

## Cost

A REST `merge_insert`, or delete by key, with the client's own id makes one more catalog query. A Python repeat makes one request fewer.
