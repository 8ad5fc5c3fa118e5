"""Checks and converts the arguments of a search."""

from __future__ import annotations

import array
from collections.abc import Mapping, Sequence, Set
from numbers import Integral
from typing import Any

import pyarrow as pa

from . import _native
from ._errors import InvalidInputError

MAX_COUNT = 2**32 - 1


def build_search_query(
    vector: Any,
    k: int,
    column: str | None,
    columns: Sequence[str] | None,
    where: str | None,
    metric: str | None,
    nprobes: int | None,
    exact: bool,
) -> _native.SearchQuery:
    for name, text in (("column", column), ("where", where), ("metric", metric)):
        if not isinstance(text, str | None):
            raise InvalidInputError(f"{name} must be a string, not {type(text).__name__}")
    if isinstance(columns, str):
        raise InvalidInputError(f"columns must be a list of names, not the string {columns!r}")
    k, nprobes = (
        _convert_count("k", k),
        None if nprobes is None else _convert_count("nprobes", nprobes),
    )
    return _encode_vector(vector), k, column, columns, where, metric, nprobes, bool(exact)


def _convert_count(name: str, count: int) -> int:
    if isinstance(count, bool) or not isinstance(count, Integral) or count < 1:
        raise InvalidInputError(f"{name} must be an integer of at least 1, not {count!r}")
    return min(int(count), MAX_COUNT)


def _encode_vector(vector: Any) -> bytes:
    """The elements as float32."""
    if getattr(vector, "ndim", 1) != 1:
        raise InvalidInputError(f"vector must have one dimension, not the shape {vector.shape}")
    if isinstance(vector, str | bytes | bytearray | Mapping | Set):
        raise InvalidInputError(f"vector must be a list of numbers, not {type(vector).__name__}")
    if hasattr(vector, "tobytes") and getattr(vector, "dtype", None) == "float32":
        return bytes(vector.tobytes())
    if isinstance(vector, pa.Scalar):
        vector = vector.as_py()
    elif isinstance(vector, pa.Array | pa.ChunkedArray):
        vector = vector.to_pylist()
    try:
        return array.array("f", vector.tolist() if hasattr(vector, "tolist") else vector).tobytes()
    except (TypeError, OverflowError) as error:
        raise InvalidInputError(f"vector must be a list of numbers: {error}") from None
