# Categoricals lost their type, and an index was dropped

Found by a model testing the clients.

## Symptom

Monthly periods in a categorical replaced and deleted the rows of days. With pyarrow 17 and 24, categorical
timestamps lost their zone. A named index was dropped if a column had its name.

## Cause

An arrow-rs dictionary has no metadata for its values, so the import dropped their extension type. The client
left other categoricals to pyarrow, and skipped such an index.

## Fix

The import decodes a dictionary of an extension type, at any depth. Categories convert as a column does. An
index with a column's name must have that column's values. Refusing every such index would break
`set_index(drop=False)`.

## Tests

The case `categorical_period_reinterpreted`, and `tests/test_client_inputs.py`. Its test of zones can fail
only with an affected pyarrow.

## Cost

Such a dictionary is sent as its values.
