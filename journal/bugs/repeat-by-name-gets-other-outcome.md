# A repeat by name got another outcome after the name had passed on

**Found.** A model testing the REST API found three such repeats. Nothing landed twice.

| Repeat | Cause | Fix |
|---|---|---|
| `create` with `exist_ok` reported the name's next table | The catalog records `AlreadyExists`, but not the table | The reported table id is recorded under a derived transaction id. A repeat that finds another gets `OutcomeUnknown`, as one that finds none did |
| `DuplicateKey` became `InvalidInput` after a rename and a create | It ran on the new table | It gets the kind of the first rejection, as it did while the name was vacant |
| `TableNotFound` became "needs `table_id`" | The node discarded the first refusal that the catalog returned | It returns that refusal |

**Test.** The case `repeat_by_name_gets_other_outcome`.

**Cost.** One more log entry for `exist_ok` with a transaction id. A different write that reuses a rejected id on a reused
name gets the first kind instead of `InvalidInput`. The repeat of `exist_ok` still reports the table's current version.
