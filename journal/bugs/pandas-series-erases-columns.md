# An upsert of a pandas series erased omitted columns

**Found.** A model testing the Python client found it. An upsert of a series of dicts stored null in each column that
a dict omitted, and a naive time among zoned ones as UTC.

**Cause.** The client took every object with `__arrow_c_stream__` for Arrow data. A series builds its stream with
`pyarrow.array`, which infers one struct type for all dicts.

**Fix.** A series that Arrow does not back is converted as a list of dicts. Other streams of structs, such as a
`ChunkedArray` or a Polars series, hold Arrow data already, whose nulls are values.

**Tests.** The case `pandas_series_upsert_erases_omitted_columns`, and `test_stream_of_structs_is_stored_exactly_or_refused`.

**Cost.** Such a series converts at the speed of a list.
