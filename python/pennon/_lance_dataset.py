"""The pylance dataset that `to_lance` returns. Importing this module imports pylance."""

from __future__ import annotations

import copy
import uuid
from typing import Any, cast

import lance
import pyarrow as pa
from lance.schema import LanceSchema


class LanceDataset(lance.LanceDataset):
    def add_columns(self, transforms: Any, *args: Any, **kwargs: Any) -> None:
        """As in pylance, but columns without values do not conflict with row writes.

        pylance commits them as a Merge, which it refuses after any write to a fragment. This method
        commits the same schema as a Project, which pylance rebases.
        """
        if _is_schema(transforms):
            self._ds = _commit_schema(self, _extend_schema(self, transforms))._ds
        else:
            super().add_columns(transforms, *args, **kwargs)

    def __reduce__(self) -> Any:
        # A copy has pylance's class, so a process without this package can unpickle it.
        return copy.copy(self).__reduce__()


def _is_schema(transforms: object) -> bool:
    if isinstance(transforms, list) and transforms:
        return isinstance(transforms[0], pa.Field)
    return isinstance(transforms, (pa.Field, pa.Schema))


def _extend_schema(dataset: lance.LanceDataset, fields: Any) -> LanceSchema:
    """Has pylance validate, merge and number `fields` in an in-memory dataset without rows."""
    empty_dataset = lance.write_dataset(
        pa.schema({"unused": pa.int8()}).empty_table(),
        "memory://",
        data_storage_version=cast(Any, dataset.data_storage_version),
    )
    empty_dataset = _commit_schema(empty_dataset, dataset.lance_schema)
    # The placeholders take the ids of dropped fields that data files still hold.
    placeholder_count = dataset.max_field_id - empty_dataset.max_field_id
    placeholders = pa.schema({uuid.uuid4().hex: pa.int8() for _ in range(placeholder_count)})
    if placeholders:
        empty_dataset.add_columns(placeholders)
    empty_dataset.add_columns(fields)
    if placeholders:
        empty_dataset.drop_columns(placeholders.names)
    return empty_dataset.lance_schema


def _commit_schema(dataset: lance.LanceDataset, schema: LanceSchema) -> lance.LanceDataset:
    operation = lance.LanceOperation.Project(schema, preserves_nullability=True)
    return lance.LanceDataset.commit(dataset, operation, dataset.version)
