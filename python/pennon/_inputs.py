"""Converts rows, row ids and keys from the forms that callers have."""

from __future__ import annotations

import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from typing import Any, Protocol, TypeAlias

import pyarrow as pa

from ._errors import InvalidInputError


class ArrowStream(Protocol):
    """A pyarrow table, batch or reader, or a pandas or Polars data frame."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


Rows: TypeAlias = ArrowStream | Sequence[Mapping[str, Any]]
Values: TypeAlias = Iterable[Any]
"""A list, or a pyarrow, NumPy, pandas or Polars array."""


@contextmanager
def _report_conversion_errors(subject: str) -> Iterator[None]:
    try:
        yield
    except (pa.ArrowException, OverflowError) as error:
        raise InvalidInputError(f"cannot convert {subject}: {error}") from error


def convert_rows(data: Rows, schema: pa.Schema | None) -> pa.Table:
    """`schema` supplies the types of Python values. The server converts Arrow data to it."""
    if _is_data_frame(data, "pandas"):
        frame: Any = data
        return _convert_columns(dict(frame.items()), schema)
    if _is_data_frame(data, "polars"):
        # Its Arrow stream would hold string views, which a new table should not have.
        return data.to_arrow()  # type: ignore[union-attr]
    if isinstance(data, pa.Table):
        return data
    if hasattr(data, "__arrow_c_stream__"):
        return pa.RecordBatchReader.from_stream(data).read_all()
    if not isinstance(data, Sequence) or not all(isinstance(row, Mapping) for row in data):
        raise InvalidInputError(
            f"data must be Arrow data, a data frame or a list of dicts, not {type(data).__name__}"
        )
    names = {name: None for row in data for name in row}
    if schema is not None:
        # Within a row, a missing name means null, so it does in every row too.
        names.update(dict.fromkeys(schema.names))
    return _convert_columns({name: [row.get(name) for row in data] for name in names}, schema)


def convert_initial_rows(data: Rows | pa.Schema, schema: pa.Schema | None) -> pa.Table:
    if isinstance(data, pa.Schema):
        return data.empty_table()
    table = convert_rows(data, schema)
    if schema is None:
        return table
    if set(table.column_names) != set(schema.names):
        raise InvalidInputError(f"data has columns {table.column_names}, not {schema.names}")
    with _report_conversion_errors("data to the schema"):
        return table.select(schema.names).cast(schema)


def convert_row_ids(row_ids: Values) -> list[int]:
    if isinstance(row_ids, (pa.Array, pa.ChunkedArray)):
        return row_ids.to_pylist()  # type: ignore[no-any-return]
    _check_collection(row_ids, "row_ids")
    return list(row_ids)


def convert_keys(keys: Values, key_type: pa.DataType | None) -> pa.Table:
    _check_collection(keys, "keys")
    with _report_conversion_errors(f"keys to the primary key's type, {key_type}"):
        if not isinstance(keys, (pa.Array, pa.ChunkedArray)):
            keys = _build_array(list(keys), key_type)
        array: Any = keys
        return pa.table([array if key_type is None else array.cast(key_type)], ["key"])


def find_key_type(schema: pa.Schema) -> pa.DataType | None:
    for field in schema:
        if (field.metadata or {}).get(b"lance-schema:unenforced-primary-key") == b"true":
            return field.type
    return None


def _check_collection(values: object, name: str) -> None:
    if isinstance(values, (str, bytes)) or not isinstance(values, Iterable):
        raise InvalidInputError(f"{name} must be a list or an array, not {type(values).__name__}")


def _is_data_frame(data: object, module_name: str) -> bool:
    module = sys.modules.get(module_name)
    return module is not None and isinstance(data, module.DataFrame)


def _convert_columns(columns: Mapping[str, Any], schema: pa.Schema | None) -> pa.Table:
    types = {field.name: field.type for field in schema or []}
    arrays = {}
    for name, values in columns.items():
        with _report_conversion_errors(f"column {name!r}"):
            array = _build_array(values, types.get(name))
            arrays[name] = _convert_vectors(array) if (name, schema) == ("vector", None) else array
    return pa.table(arrays)


def _build_array(values: Any, data_type: pa.DataType | None) -> pa.Array:
    array = pa.array(values, data_type)
    if data_type is not None and _contains_integers(data_type):
        # `pa.array` truncates a float to an integer silently, and a cast refuses to.
        with suppress(OverflowError, pa.ArrowTypeError, pa.ArrowNotImplementedError):
            pa.array(values).cast(data_type)
    return array


def _contains_integers(data_type: pa.DataType) -> bool:
    """Skips maps, whose type pyarrow cannot infer."""
    if pa.types.is_map(data_type):
        return False
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return pa.types.is_integer(data_type) or any(map(_contains_integers, children))


def _convert_vectors(array: pa.Array) -> pa.Array:
    """Vector search needs a fixed-size list, which Python values cannot express."""
    if not pa.types.is_list(array.type) or not pa.types.is_floating(array.type.value_type):
        return array
    return array.cast(pa.list_(pa.float32(), len(array.drop_null()[0])))
