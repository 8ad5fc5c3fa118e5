# An index with the values of its column was refused

Found by a model testing an earlier fix.

## Symptom

`set_index("id", drop=False).convert_dtypes()` got `InvalidInput`.

## Cause

`Index.equals` is false between a nullable type and a NumPy one.

## Fix

If it is false, the values are compared one by one.

## Tests

The case `equal_pandas_index_is_refused`.

## Cost

None for equal types.
