"""The pylance dataset that `to_lance` returns. Importing this module imports pylance."""

from __future__ import annotations

import copy
import inspect
from collections.abc import Callable
from typing import Any

import lance
import pyarrow as pa
from lance.commit import CommitConflictError
from lance.query import BooleanQuery, BoostQuery

from ._lance_session import HandleClaim

# The commit lock ends after 250 ms without a request, so a slow process can lose it.
_MAX_LOCKED_ATTEMPT_COUNT = 5
_SCANNER_SIGNATURE = inspect.signature(lance.LanceDataset.scanner)


class LanceDataset(lance.LanceDataset):
    _open_with_commit_lock: Callable[[], lance.LanceDataset]
    _claim: HandleClaim

    def scanner(self, *args: Any, **kwargs: Any) -> lance.LanceScanner:
        """As in pylance, but the prefilter of a compound full-text query uses no scalar index.

        In pylance 15, the clauses of such a query get only part of a prefilter's rows if it uses a
        scalar index and needs a recheck.
        """
        if args:
            kwargs = _SCANNER_SIGNATURE.bind(self, *args, **kwargs).arguments
            del kwargs["self"]
        queries = [kwargs.get("full_text_query"), kwargs.get("filter")]
        if kwargs.get("prefilter") and any(map(_has_compound_query, queries)):
            kwargs["use_scalar_index"] = False
        return super().scanner(**kwargs)

    def checkout_version(self, version: Any) -> LanceDataset:
        dataset = super().checkout_version(version)
        return extend_dataset(dataset, self._claim, self._open_with_commit_lock)

    def merge_insert(self, *args: Any, **kwargs: Any) -> Any:
        builder: Any = super().merge_insert(*args, **kwargs)
        # The builder does not reference this object, and usually outlives it.
        builder._claim = self._claim
        return builder

    def add_columns(self, transforms: Any, *args: Any, **kwargs: Any) -> None:
        """As in pylance, which refuses the commit after any write to a row.

        Columns without values depend on no row, so they are then added to the latest version under
        the commit lock, unless the schema has changed.
        """
        try:
            super().add_columns(transforms, *args, **kwargs)
        except CommitConflictError as error:
            if not (error.retryable and _is_schema(transforms) and self._add_to_latest(transforms)):
                raise

    def _add_to_latest(self, fields: Any) -> bool:
        """Returns whether the columns were added."""
        for _ in range(_MAX_LOCKED_ATTEMPT_COUNT):
            dataset = self._open_with_commit_lock()
            if dataset.lance_schema != self.lance_schema:
                return False
            try:
                dataset.add_columns(fields)
            except CommitConflictError:
                continue
            self._ds = self.checkout_version(dataset.version)._ds
            return True
        return False

    def __reduce__(self) -> Any:
        # A copy has pylance's class, so a process without this package can unpickle it.
        return copy.copy(self).__reduce__()


def extend_dataset(
    dataset: lance.LanceDataset,
    claim: HandleClaim,
    open_with_commit_lock: Callable[[], lance.LanceDataset],
) -> LanceDataset:
    extended_dataset = LanceDataset.__new__(LanceDataset)
    extended_dataset.__dict__.update(dataset.__dict__)
    extended_dataset._open_with_commit_lock = open_with_commit_lock
    extended_dataset._claim = claim
    return extended_dataset


def _has_compound_query(argument: object) -> bool:
    values = argument.values() if isinstance(argument, dict) else [argument]
    return any(isinstance(value, (BooleanQuery, BoostQuery)) for value in values)


def _is_schema(transforms: object) -> bool:
    if isinstance(transforms, list) and transforms:
        return isinstance(transforms[0], pa.Field)
    return isinstance(transforms, (pa.Field, pa.Schema))
