# Three conversions changed a value or missed a row

Found by a model testing the clients.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| `get` and `delete` missed a JSON key with whitespace | Only stored rows were normalized | Deletes, the key locks and spools of updates, and fetches with an absent key normalize it too | `json_key_is_not_found` |
| A null in a dictionary of run-end encoded values stored another value | Arrow's `take` of such an array ignores null indices | The indices are mapped to runs first. Unpacking the runs could exhaust the memory | `null_dictionary_key_takes_run_value` |
| An integer in a pandas index with a missing value was rounded | `reset_index` converts the level to floats | Levels are read directly | `pandas_index_rounds_integers` |

`test_json_keys_are_normalized_in_every_lookup` covers the other operations.

**Cost.** A fetch of JSON keys that are not normalized looks them up up to three times, on the slower path. Not measured.
