"""Builds an Arrow array that holds Python values exactly.

`pyarrow.array` drops unknown dict keys, iterates over strings and truncates numbers and times to
fit a type. So the type here follows from the values, and the server converts it to the table's.
"""

from __future__ import annotations

import datetime
import itertools
import json
import operator
import re
import struct
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from decimal import Decimal
from functools import lru_cache
from typing import Any

import pyarrow as pa

from . import _native
from ._errors import InvalidInputError

# By package and class name, so that NumPy and pandas are not imported. Another thread may be in
# the middle of importing them, so `sys.modules` cannot be used either.
_KINDS = {
    ("builtins", "NoneType"): "null",
    ("pandas", "NAType"): "null",
    ("pandas", "NaTType"): "null",
    ("builtins", "bool"): "bool",
    ("numpy", "bool"): "bool",
    ("numpy", "bool_"): "bool",
    ("builtins", "int"): "int",
    ("numpy", "integer"): "int",
    ("builtins", "float"): "float",
    ("numpy", "floating"): "float",
    ("decimal", "Decimal"): "Decimal",
    ("builtins", "str"): "str",
    ("builtins", "bytes"): "bytes",
    ("builtins", "bytearray"): "bytes",
    ("builtins", "memoryview"): "bytes",
    ("uuid", "UUID"): "UUID",
    ("datetime", "datetime"): "datetime",
    ("datetime", "date"): "date",
    ("datetime", "time"): "time",
    ("datetime", "timedelta"): "timedelta",
    ("numpy", "datetime64"): "datetime64",
    ("numpy", "timedelta64"): "timedelta64",
    ("pyarrow", "Scalar"): "Scalar",
    ("builtins", "list"): "list",
    ("builtins", "tuple"): "list",
    ("numpy", "ndarray"): "list",
    ("pyarrow", "Array"): "list",
    ("pandas", "Series"): "list",
    ("pandas", "DataFrame"): "pandas.DataFrame",
    ("polars", "DataFrame"): "polars.DataFrame",
    ("polars", "Series"): "polars.Series",
}
_UNIT_NS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1}
_MICROSECOND = datetime.timedelta(microseconds=1)
_LOCAL_EPOCH = datetime.datetime(1970, 1, 1)
_UTC_EPOCH = _LOCAL_EPOCH.replace(tzinfo=datetime.timezone.utc)
_NARROW_FLOAT_FORMATS = {16: "<e", 32: "<f"}


@lru_cache(maxsize=256)
def _classify_type(value_type: Any) -> str:
    for base in value_type.__mro__:
        if kind := _KINDS.get((base.__module__.partition(".")[0], base.__name__)):
            return kind
    return "dict" if issubclass(value_type, Mapping) else value_type.__name__


def classify_value(value: object) -> str:
    value_type: Any = type(value)
    return _classify_type(value_type)


@contextmanager
def report_conversion_errors(path: str) -> Iterator[None]:
    try:
        yield
    except InvalidInputError:
        raise
    except (pa.ArrowException, OverflowError, TypeError, ValueError) as error:
        raise InvalidInputError(f'column "{path}" cannot be converted: {error}') from error


@dataclass(frozen=True)
class Target:
    """The column, or the field or elements inside one, that values are built for."""

    path: str
    table_type: pa.DataType | None
    """May be stale, or unknown. No value is converted to it."""
    needs_whole_structs: bool = False
    """Whether a dict may not omit a field, whose stored value a null would replace."""
    metadata: dict[str, str] | None = None
    """Receives the field metadata for the server's checks. None if the field defines a column."""
    depth: int = 1

    def build_child(self, suffix: str, table_type: pa.DataType | None, levels: int = 1) -> Target:
        path, depth = self.path + suffix, self.depth + levels
        metadata: dict[str, str] | None = None if self.metadata is None else {}
        return replace(self, path=path, table_type=table_type, metadata=metadata, depth=depth)

    def build_field(self, name: str, array: pa.Array | pa.ChunkedArray) -> pa.Field:
        return pa.field(name, array.type, metadata=self.metadata or None)

    def is_json(self) -> bool:
        return getattr(self.table_type, "extension_name", None) == "arrow.json"

    def get_storage_type(self) -> pa.DataType:
        table_type = pa.null() if self.table_type is None else self.table_type
        return getattr(table_type, "storage_type", table_type)


def build_array(values: list[Any], target: Target) -> pa.Array:
    with report_conversion_errors(target.path):
        if target.depth > _native.MAX_TYPE_DEPTH:
            raise ValueError(f"it is nested more than {_native.MAX_TYPE_DEPTH} levels deep")
        types = set(map(type, values)) - {type(None)}
        kinds = set(map(_classify_type, types))
        if "null" in kinds:
            values = [None if classify_value(value) == "null" else value for value in values]
            return build_array(values, target)
        if not kinds:
            return pa.nulls(len(values))
        if kinds & {"dict", "list"} and target.is_json():
            return _build_json_texts(values)
        if pa.types.is_map(target.get_storage_type()) and kinds <= {"dict", "list"}:
            return _build_maps(values, target)
        if kinds == {"dict"}:
            return _build_structs(values, target)
        if kinds == {"list"}:
            return _build_lists(values, target)
        if kinds == {"int", "float"} and target.metadata is not None:
            target.metadata[_native.MIN_FLOAT_BITS_METADATA] = str(_find_min_float_bits(values))
        if kinds in ({"int", "float"}, {"int", "Decimal"}):
            kinds.remove("int")
        if len(kinds) > 1:
            raise ValueError(f"it mixes values of the types {sorted(kinds)}")
        return _build_scalars(values, kinds.pop(), types)


def _map_values(convert: Callable[[Any], Any], values: list[Any]) -> list[Any]:
    return [None if value is None else convert(value) for value in values]


def _build_json_texts(values: list[Any]) -> pa.Array:
    """A string is JSON text already."""
    texts = []
    for index, value in enumerate(values):
        is_text = value is None or isinstance(value, str)
        try:
            texts.append(value if is_text else json.dumps(value, allow_nan=False))
            if not is_text and json.loads(texts[-1]) != value:
                raise ValueError("it has a tuple, or a key that is not a string")
        except (TypeError, ValueError, RecursionError) as error:
            raise ValueError(
                f"value {index} cannot be stored exactly as JSON ({error}); pass it as JSON text"
            ) from error
    return pa.array(texts, pa.string())


def _build_scalars(values: list[Any], kind: str, types: set[type]) -> pa.Array:
    if kind == "float":
        return pa.array(values if types == {float} else _map_values(_to_float, values), "float64")
    if kind == "int":
        return _build_integers(values if types == {int} else _map_values(int, values))
    if kind == "Decimal":
        return pa.array(_map_values(_to_decimal, values))
    if kind == "bytes":
        return pa.array(values if types == {bytes} else _map_values(bytes, values))
    if kind == "UUID":
        # Old releases of pyarrow convert no UUID object, and the oldest lack the type.
        uuid_type = pa.uuid() if hasattr(pa, "uuid") else pa.binary(16)
        return pa.array(_map_values(lambda value: value.bytes, values), uuid_type)
    if kind in ("str", "bool", "date"):
        return pa.array(values)
    present_values = [value for value in values if value is not None]
    if kind == "Scalar":
        data_type = present_values[0].type
        if any(value.type != data_type for value in present_values):
            raise ValueError("it mixes Arrow scalars of different types")
        if isinstance(data_type, pa.BaseExtensionType):
            null = pa.nulls(1, data_type.storage_type)[0]
            items = [null if it is None or not it.is_valid else it.value for it in values]
            return data_type.wrap_array(_build_scalars(items, kind, types))
        # `pa.array` takes no scalars that contain a run-end encoding or an extension type, and
        # few dictionaries.
        if data_type.num_fields == 0:
            with suppress(pa.ArrowNotImplementedError):
                return pa.array(values, data_type)
        try:
            return pa.concat_arrays(
                [pa.nulls(1, data_type) if it is None else pa.repeat(it, 1) for it in values]
            )
        except pa.ArrowNotImplementedError:
            if not pa.types.is_struct(data_type):
                raise
        return _build_struct_scalars(values, data_type)
    if kind in ("datetime64", "timedelta64"):
        if len({value.dtype for value in present_values}) > 1:
            raise ValueError(f"it mixes {kind} values of different units")
        # pyarrow ignores the multiplier of a unit such as `100ms`.
        if re.search(r"\[\d", str(dtype := present_values[0].dtype)):
            raise ValueError(f"the unit of {dtype} has a multiplier")
        if dtype == "datetime64[D]":
            import numpy

            # pyarrow refuses such scalars, and truncates the days of such an array to 32 bits.
            days = numpy.array(values, dtype)
            return pa.array(days.view("int64"), mask=numpy.isnat(days)).cast("int32").cast("date32")
        return pa.array(values)
    if kind in ("datetime", "time", "timedelta"):
        return _build_times(values, present_values, kind)
    raise ValueError(f"a value of type {kind} has no Arrow type")


def _build_struct_scalars(values: list[Any], data_type: pa.StructType) -> pa.Array:
    """pyarrow 15 cannot repeat a struct scalar that has a field of an extension type."""
    rows = [value if value is not None and value.is_valid else None for value in values]
    if all(row is None for row in rows):
        return pa.nulls(len(rows), data_type)
    children = [
        _build_scalars(_map_values(operator.itemgetter(index), rows), "Scalar", set())
        for index in range(data_type.num_fields)
    ]
    mask = pa.array([row is None for row in rows], pa.bool_())
    return pa.StructArray.from_arrays(children, fields=list(data_type), mask=mask)


def _to_float(value: Any) -> float:
    # NumPy compares an integer with a float after rounding it.
    exact_value = int(value) if classify_value(value) == "int" else value
    if float(value) != exact_value and value == value:
        raise ValueError(f"it has floats, and a float cannot hold {value} exactly")
    return float(value)


def _find_min_float_bits(values: list[Any]) -> int:
    """The width of the narrowest float type that holds each integer in `values`.

    Integers among floats are sent as floats, which the server would round to a narrower type.
    """
    integers = {int(v) for v in values if type(v) is not float and classify_value(v) == "int"}
    for bit_count, code in _NARROW_FLOAT_FORMATS.items():
        with suppress(OverflowError):
            if all(struct.unpack(code, struct.pack(code, float(v)))[0] == v for v in integers):
                return bit_count
    return 64


def _to_decimal(value: Any) -> Decimal:
    number = value if isinstance(value, Decimal) else Decimal(int(value))
    if not number.is_finite():
        raise ValueError(f"a decimal cannot hold {number}")
    return number


def _build_integers(values: list[int | None]) -> pa.Array:
    for data_type in (pa.int64(), pa.uint64()):
        with suppress(OverflowError, pa.ArrowInvalid):
            return pa.array(values, data_type)
    return pa.array(_map_values(Decimal, values))


def _build_times(values: list[Any], present_values: list[Any], kind: str) -> pa.Array:
    has_zones = {getattr(value, "tzinfo", None) is not None for value in present_values}
    if len(has_zones) > 1:
        raise ValueError("it mixes times with and without a zone")
    if kind == "time" and True in has_zones:
        raise ValueError("a time of day cannot have a zone")
    if kind == "time":
        return pa.array(values)
    # pyarrow reads the fields of the base class, which do not hold every value of pandas.
    ticks = _map_values(_count_nanoseconds, values)
    unit = "ns" if any(count % 1000 for count in ticks if count) else "us"
    if unit == "us":
        ticks = _map_values(lambda count: count // 1000, ticks)
    if kind == "timedelta":
        return pa.array(ticks, pa.duration(unit))
    return pa.array(ticks, pa.timestamp(unit, pa.infer_type(present_values[:1]).tz))


def _count_nanoseconds(value: Any) -> int:
    """The length of a timedelta, or the time of a datetime since 1970."""
    if hasattr(value, "asm8"):
        return int(value.asm8.view("int64")) * _UNIT_NS[getattr(value, "unit", "ns")]
    nanoseconds: int = getattr(value, "nanosecond", 0) % 1000
    if isinstance(value, datetime.datetime):
        epoch = _LOCAL_EPOCH if value.tzinfo is None else _UTC_EPOCH
        value = datetime.datetime.__sub__(value, epoch)
    return datetime.timedelta.__floordiv__(value, _MICROSECOND) * 1000 + nanoseconds


def list_names(rows: list[Any], path: str) -> list[str]:
    """The keys of any of `rows`, in the order of their first use."""
    names = list(dict.fromkeys(itertools.chain.from_iterable(rows)))
    for name in names:
        # Arrow's C interface would end the name at a NUL.
        if not isinstance(name, str) or "\0" in name:
            raise InvalidInputError(
                f'the name of column "{path}{name}" is not a string without NUL'
            )
    return names


def _build_structs(values: list[Any], target: Target) -> pa.Array:
    rows: list[Any] = [{} if value is None else value for value in values]
    names = list_names(rows, f"{target.path}.")
    if not names:
        return pa.array(_map_values(dict, values), pa.struct([]))
    # The server refuses a field that every dict omits.
    for value in values if target.needs_whole_structs else []:
        if value is not None and len(value) < len(names):
            name = next(name for name in names if name not in value)
            raise InvalidInputError(
                f'column "{target.path}.{name}" is omitted, but an upsert or update replaces a '
                "whole struct; give the field a value or None"
            )
    table_type = target.get_storage_type()
    fields = table_type if pa.types.is_struct(table_type) else []
    types = {field.name: field.type for field in fields}
    children, child_fields = [], []
    for name in names:
        child = target.build_child(f".{name}", types.get(name))
        children.append(build_array([row.get(name) for row in rows], child))
        child_fields.append(child.build_field(name, children[-1]))
    mask = pa.array([value is None for value in values], pa.bool_())
    return pa.StructArray.from_arrays(children, fields=child_fields, mask=mask)


def _build_offsets(values: list[Any]) -> pa.Array:
    """A null offset makes a null list."""
    offsets = list(itertools.accumulate((0 if v is None else len(v) for v in values), initial=0))
    starts = [
        None if value is None else start for value, start in zip(values, offsets, strict=False)
    ]
    return pa.array([*starts, offsets[-1]], pa.int32())


def _build_lists(values: list[Any], target: Target) -> pa.Array:
    lists = [value for value in values if value is not None]
    child = target.build_child("[]", getattr(target.get_storage_type(), "value_type", None))
    if _are_number_arrays(lists):
        import numpy

        elements = pa.array(numpy.concatenate(lists))
    else:
        elements = build_array(list(itertools.chain.from_iterable(lists)), child)
    list_type = pa.list_(child.build_field("item", elements))
    return pa.ListArray.from_arrays(_build_offsets(values), elements, list_type)


def _are_number_arrays(lists: list[Any]) -> bool:
    """Whether `lists` are one-dimensional NumPy arrays of one numeric type."""
    if any(type(value).__name__ != "ndarray" or value.ndim != 1 for value in lists):
        return False
    dtypes = {value.dtype for value in lists}
    return len(dtypes) == 1 and dtypes.pop().kind in "biuf"


def _build_maps(values: list[Any], target: Target) -> pa.Array:
    maps = [value.items() if isinstance(value, Mapping) else value for value in values]
    entries = [entry for entries in maps if entries is not None for entry in entries]
    if not all(isinstance(entry, (tuple, list)) and len(entry) == 2 for entry in entries):
        raise ValueError("a map must be a dict or a list of pairs")
    table_type = target.get_storage_type()
    key_target = target.build_child("[].key", table_type.key_type, levels=2)
    item_target = target.build_child("[].value", table_type.item_type, levels=2)
    keys = build_array([key for key, _ in entries], key_target)
    items = build_array([item for _, item in entries], item_target)
    if keys.null_count > 0:
        raise ValueError("a map key cannot be null")
    key_field = key_target.build_field("key", keys).with_nullable(False)
    map_type = pa.map_(key_field, item_target.build_field("value", items))
    return pa.MapArray.from_arrays(_build_offsets(values), keys, items, map_type)
