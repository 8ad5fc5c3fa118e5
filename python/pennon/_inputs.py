"""Turns rows, row ids and keys from the forms that callers have into Arrow data, with no loss."""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any, Protocol, TypeAlias

import pyarrow as pa

from . import _native
from ._encoding import ArrowRows, RowSource
from ._errors import InvalidInputError
from ._values import Target, build_array, classify_value, list_names, report_conversion_errors


class ArrowStream(Protocol):
    """A pyarrow table, batch or reader, or a pandas or Polars data frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows: TypeAlias = ArrowStream | Sequence[Mapping[str, Any]]
Values: TypeAlias = Iterable[Any]
"""A list, or a pyarrow, NumPy, pandas or Polars array."""


def convert_rows(data: Rows, schema: pa.Schema | None, keeps_omitted: bool = False) -> ArrowRows:
    """The server converts the result to the table's types, so `schema` may be stale.

    A value that a dict omits is null. With `keeps_omitted`, an omitted column is marked as such,
    and an omitted field of a struct is refused.
    """
    if isinstance(data, pa.RecordBatch):
        data = pa.Table.from_batches([data])
    if isinstance(data, (pa.Table, pa.RecordBatchReader)):
        list_names([data.schema.names], "")
        return data if isinstance(data, pa.Table) else lambda: data
    kind = classify_value(data)
    if kind == "pandas.DataFrame":
        return _convert_pandas_frame(data, schema, keeps_omitted)
    if kind == "polars.DataFrame":
        return _convert_polars_frame(data)
    if _is_python_series(data):
        data = _list_values(data, "data")
    elif kind == "list" and hasattr(data, "iloc"):
        data = data.array.__arrow_array__()  # type: ignore[union-attr]
    if isinstance(data, pa.ChunkedArray):
        return _convert_struct_chunks(data)
    if hasattr(data, "__arrow_c_stream__"):
        return lambda: _open_stream(data)
    if not isinstance(data, Sequence) or not all(isinstance(row, Mapping) for row in data):
        raise InvalidInputError(
            f"data must be Arrow data, a data frame or a list of dicts, not {type(data).__name__}"
        )
    return _convert_dicts(list(data), schema, keeps_omitted)


def convert_initial_rows(data: Rows | pa.Schema, schema: pa.Schema | None) -> RowSource:
    if isinstance(data, pa.Schema):
        return RowSource(data, pa.Table.from_batches([], data))
    table = convert_rows(data, schema)
    if schema is None and has_python_values(data):
        _refuse_untyped_columns(table)
        schema = _infer_vector_schema(table)
        # Integers among the floats of a vector must fit its type.
        table = table if schema is None else convert_rows(data, schema)
    return RowSource(data, table, schema)


def encode_schema(schema: pa.Schema | pa.Field) -> bytes:
    """An Arrow IPC stream with no rows."""
    sink = pa.BufferOutputStream()
    pa.ipc.new_stream(sink, pa.schema([schema] if isinstance(schema, pa.Field) else schema)).close()
    return bytes(sink.getvalue())


def has_python_values(data: object) -> bool:
    """Whether the conversion of `data` depends on a schema, and can be repeated."""
    is_list = isinstance(data, Sequence) and not hasattr(data, "__arrow_c_stream__")
    return is_list or _is_python_series(data) or classify_value(data) == "pandas.DataFrame"


def _is_python_series(data: Any) -> bool:
    """The Arrow stream of such a series has inferred types, and a null for an omitted key."""
    is_series = classify_value(data) == "list" and hasattr(data, "iloc")
    return is_series and not hasattr(data.dtype, "pyarrow_dtype")


def collect_iterator(values: Any) -> Any:
    """Returns values that can be read more than once."""
    return list(values) if isinstance(values, Iterator) else values


def convert_row_ids(row_ids: Values) -> list[int]:
    if type(row_ids) is list:
        return row_ids
    if isinstance(row_ids, (pa.Array, pa.ChunkedArray)):
        return row_ids.to_pylist()  # type: ignore[no-any-return]
    return _list_values(row_ids, "row_ids")


def convert_keys(keys: Values, key_field: pa.Field | None) -> _native.Keys:
    target = Target("key" if key_field is None else key_field.name, None)
    with report_conversion_errors(target.path):
        column = _convert_key_column(keys, target)
    return _native.convert_keys(pa.table([column], ["key"]), key_field)


def _convert_key_column(keys: Any, target: Target) -> pa.Array | pa.ChunkedArray:
    """Keys convert as a column of rows does. Iterating over an array can truncate its values."""
    if isinstance(keys, (pa.Array, pa.ChunkedArray)):
        return keys
    if classify_value(keys) == "polars.Series":
        if not keys.dtype.is_object():
            return _convert_polars_frame(keys.to_frame(target.path))[0]
    elif not hasattr(keys, "columns"):
        if hasattr(keys, "iloc"):
            return _convert_pandas_series(keys, target)
        if hasattr(keys, "__arrow_c_array__"):
            return pa.array(keys)
        if hasattr(keys, "__arrow_c_stream__"):
            return pa.chunked_array(keys)
    return build_array(_list_values(keys, "keys"), target)


def find_key_field(schema: pa.Schema) -> pa.Field | None:
    for field in schema:
        if (field.metadata or {}).get(b"lance-schema:unenforced-primary-key") == b"true":
            return field
    return None


def _list_values(values: Any, name: str) -> list[Any]:
    # Iterating over a table gives its columns or their names.
    is_table = hasattr(values, "columns")
    if isinstance(values, (str, bytes, bytearray)) or not isinstance(values, Iterable) or is_table:
        raise InvalidInputError(f"{name} must be a list or an array, not {type(values).__name__}")
    return list(values)


def _build_targets(
    names: Iterable[str], schema: pa.Schema | None, keeps_omitted: bool
) -> list[Target]:
    types = {field.name: field.type for field in schema or []}
    return [
        Target(name, types.get(name), keeps_omitted, None if schema is None else {})
        for name in names
    ]


def _convert_dicts(
    rows: list[Mapping[str, Any]], schema: pa.Schema | None, keeps_omitted: bool
) -> pa.Table:
    if not rows:
        return pa.Table.from_batches([], schema or pa.schema([]))
    arrays, fields = [], []
    # Without a column, a table has no rows.
    names = list_names(rows, "") or [field.name for field in schema or []][:1]
    for name, target in zip(names, _build_targets(names, schema, keeps_omitted), strict=True):
        if "." in name:
            raise InvalidInputError(f'the name of column "{name}" has a dot')
        arrays.append(build_array([row.get(name) for row in rows], target))
        fields.append(target.build_field(name, arrays[-1]))
        if keeps_omitted and any(is_omitted := [name not in row for row in rows]):
            arrays.append(pa.array(is_omitted, pa.bool_()))
            fields.append(pa.field(f"{name}.omitted", pa.bool_()))
    return pa.table(arrays, schema=pa.schema(fields))


def _convert_struct_chunks(rows: pa.ChunkedArray) -> pa.Table:
    """pyarrow cannot read a sliced struct array as a stream of record batches."""
    if not pa.types.is_struct(rows.type) or rows.null_count > 0:
        raise InvalidInputError(
            f"an array of rows must have a struct type and no nulls; data has the type {rows.type} "
            f"and {rows.null_count} nulls"
        )
    schema = pa.schema(rows.type)
    list_names([schema.names], "")
    return pa.Table.from_batches(map(pa.RecordBatch.from_struct_array, rows.chunks), schema)


def _open_stream(data: Any) -> pa.RecordBatchReader:
    reader = pa.RecordBatchReader.from_stream(data)
    if any(base.__module__.partition(".")[0] == "polars" for base in type(data).__mro__):
        # No other Polars type is exported as this one.
        _refuse_object_columns(field.name for field in reader.schema if field.type == pa.binary(8))
    return reader


def _refuse_object_columns(names: Iterable[str]) -> None:
    # Polars exports such a column as the addresses of its Python objects. It cannot be nested.
    for name in names:
        raise InvalidInputError(
            f'column "{name}" has the Polars type Object; convert it, or pass a list of dicts'
        )


def _convert_polars_frame(frame: Any) -> pa.Table:
    _refuse_object_columns(name for name, dtype in frame.schema.items() if dtype.is_object())
    return frame.to_arrow()


def _convert_pandas_frame(frame: Any, schema: pa.Schema | None, keeps_omitted: bool) -> pa.Table:
    """A named index holds columns. What pandas counts as missing, NaN included, is null."""
    columns = [*_list_index_columns(frame), *frame.items()]
    names = [name for name, _ in columns]
    list_names([names], "")
    arrays, fields = [], []
    targets = _build_targets(names, schema, keeps_omitted)
    for (name, series), target in zip(columns, targets, strict=True):
        arrays.append(_convert_pandas_series(series, target))
        fields.append(target.build_field(name, arrays[-1]))
    return pa.table(arrays, schema=pa.schema(fields))


def _list_index_columns(frame: Any) -> Iterator[tuple[str, Any]]:
    """`reset_index` would convert the integers of a level with a missing value to floats."""
    for position, name in enumerate(frame.index.names):
        if name is None:
            continue
        with report_conversion_errors(name):
            level = _get_index_level(frame.index, position)
            # `set_index(name, drop=False)` leaves the same values in both.
            column = next((series for other, series in frame.items() if other == name), None)
            if column is not None and not _have_same_values(column, level):
                raise ValueError("the data frame's index has the same name and other values")
        if column is None:
            yield name, level


def _get_index_level(index: Any, position: int) -> Any:
    values = index.get_level_values(position)
    series = values.to_series(index=range(len(values)))
    if hasattr(index, "levels") and series.dtype != index.levels[position].dtype:
        level = index.levels[position].tolist()
        items = [None if code < 0 else level[code] for code in index.codes[position]]
        return type(series)(items, dtype=object)
    return series


def _have_same_values(left: Any, right: Any) -> bool:
    # `equals` is false between a nullable or Arrow type and a NumPy one.
    return left.array.equals(right.array) or _list_pandas_values(left) == _list_pandas_values(right)


def _list_pandas_values(series: Any) -> list[Any]:
    pairs = zip(series, series.isna(), strict=True)
    return [None if is_missing else value for value, is_missing in pairs]


def _convert_pandas_series(series: Any, target: Target) -> pa.Array | pa.ChunkedArray:
    with report_conversion_errors(target.path):
        # pandas gives a column with only missing values the type float64.
        is_untyped = target.table_type is not None and series.isna().all()
        # pyarrow ends a NumPy byte string at its first NUL.
        if is_untyped or series.dtype == object or series.dtype.kind == "S":
            return build_array(_list_pandas_values(series), target)
        categories = getattr(series.dtype, "categories", None)
        if categories is not None and (len(categories) > 0 or categories.dtype != object):
            # Some releases of pyarrow drop the zone of categorical timestamps.
            values = _convert_pandas_series(categories.to_series(), target)
            if isinstance(values, pa.ChunkedArray):
                values = values.combine_chunks()
            indices = pa.array(series.cat.codes.to_numpy(), mask=series.isna().to_numpy())
            return pa.DictionaryArray.from_arrays(indices, values)
        return pa.array(series)


def _infer_vector_schema(table: pa.Table) -> pa.Schema | None:
    """Vector search needs a fixed-size list, which Python values cannot express."""
    index = table.schema.get_field_index("vector")
    list_type = table.field(index).type if index >= 0 else pa.null()
    if not pa.types.is_list(list_type) or not pa.types.is_floating(list_type.value_type):
        return None
    vectors = table[index].drop_null()
    vector_type = pa.list_(pa.float32(), max(map(len, vectors[:1]), default=0))
    return table.schema.set(index, pa.field("vector", vector_type))


def _refuse_untyped_columns(table: pa.Table) -> None:
    """A column of Arrow's null type would refuse every later value."""
    pending = [(field.name, field.type) for field in table.schema]
    for path, data_type in pending:
        if pa.types.is_null(data_type):
            raise InvalidInputError(
                f'column "{path}" has no value in any row, so its type cannot be inferred; give '
                "it a value in one row, or pass schema="
            )
        if pa.types.is_list(data_type):
            pending.append((f"{path}[]", data_type.value_type))
        elif pa.types.is_struct(data_type):
            pending.extend((f"{path}.{field.name}", field.type) for field in data_type)
