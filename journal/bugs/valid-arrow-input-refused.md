# Unusual Arrow input was refused

Suspected by models testing the clients, and reproduced by the model that fixed it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Lists of run-end encoded values were refused if all were empty | arrow-rs writes an empty slice of such values as a run of length 0 | The client copies these lists, so that the writer slices none | `test_any_slice_of_lists_of_runs_keeps_its_values` |
| A tensor scalar in a dict raised `NotImplementedError`. Run-end scalars were refused | `pyarrow.array` does not take them | They are built from their storage, or concatenated | `test_arrow_scalars_of_any_type_are_values` |
| An append took a JSON key that whitespace made longer than 1,023 bytes, and `get` refused it | Only the append normalized the key before it applied the limit | The limit applies to the given text everywhere. The other rule would leave a lookup's parsing unbounded | `test_whitespace_counts_toward_the_size_of_a_json_key` |
| A slice of run-end encoded lists of run-end values was refused | The writer slices the outer runs, and so the lists | The client copies the outer runs too | `test_any_slice_of_lists_of_runs_keeps_its_values` |
| With pyarrow 15, a struct scalar with a tensor was refused | That release cannot repeat it | It is built from its fields if that fails. Doing so always refused some dictionaries (`struct_scalar_with_dictionary_is_refused`) | `test_arrow_scalars_of_any_type_are_values` |
| With pyarrow 15, a `UUID` value was refused | That release converts no such object | The client passes its bytes | `test_exact_values_are_stored_from_dicts_and_pandas` |
| With NumPy 1, a Boolean mask given as row ids meant rows 0 and 1 | Its Booleans have `__index__` | They are refused as Python's are | `test_row_id_of_another_type_is_an_error` |

The last three show only with pyarrow 15.0.0, pandas 1.5.3 and NumPy 1.26.4 or the like, which CI does not install.

## Cost

One more copy of such lists. A REST request with a key over the limit gets `LimitExceeded`, as a Python one did.
