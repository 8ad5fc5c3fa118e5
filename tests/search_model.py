"""Rows with vectors, and a brute-force search of them."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

METRICS = ["l2", "cosine", "dot"]
USER_COUNT = 50

# Each filter, and where it is true. A user of -1 is null.
FILTERS: dict[str | None, Callable[[Rows], np.ndarray]] = {
    None: lambda rows: np.ones(len(rows.keys), bool),
    "metadata.user = 'u7'": lambda rows: rows.users == 7,
    "NOT metadata.user IN ('u1', 'u2')": lambda rows: ~np.isin(rows.users, [-1, 1, 2]),
    "metadata.user IS NULL OR score < 0.1": lambda rows: (rows.users < 0) | (rows.scores < 0.1),
    "score >= 0.5 AND id > 100": lambda rows: (rows.scores >= 0.5) & (rows.keys > 100),
    "id < 0": lambda rows: rows.keys < 0,
}


@dataclass(frozen=True)
class Rows:
    keys: np.ndarray
    vectors: np.ndarray
    users: np.ndarray
    scores: np.ndarray

    @staticmethod
    def generate_rows(keys, dimension: int, generator: np.random.Generator) -> Rows:
        vectors = generator.uniform(-1, 1, (len(keys), dimension)).astype(np.float32)
        users = generator.integers(-1, USER_COUNT, len(keys))
        return Rows(np.asarray(keys, np.int64), vectors, users, generator.random(len(keys)))

    def convert_to_arrow(self, element_type=np.float32) -> pa.Table:
        users = pa.array([None if user < 0 else f"u{user}" for user in self.users], pa.string())
        elements = self.vectors.astype(element_type).ravel()
        return pa.table(
            {
                "id": self.keys,
                "metadata": pa.StructArray.from_arrays([users], ["user"]),
                "vector": pa.FixedSizeListArray.from_arrays(elements, self.vectors.shape[1]),
                "score": self.scores,
            }
        )

    def select_rows(self, selector: np.ndarray) -> Rows:
        return Rows(*(values[selector] for values in vars(self).values()))

    def delete_keys(self, keys: np.ndarray) -> Rows:
        return self.select_rows(~np.isin(self.keys, keys))

    def upsert_rows(self, rows: Rows) -> Rows:
        kept = vars(self.delete_keys(rows.keys)).values()
        return Rows(*map(np.concatenate, zip(kept, vars(rows).values(), strict=True)))

    def compute_distances(self, query: np.ndarray, metric: str) -> np.ndarray:
        vectors, query = self.vectors.astype(np.float64), query.astype(np.float64)
        if metric == "l2":
            return ((vectors - query) ** 2).sum(axis=1)
        norms = np.linalg.norm(vectors, axis=1) * np.linalg.norm(query) if metric == "cosine" else 1
        return 1 - (vectors * query).sum(axis=1) / norms

    def check_hits(self, hits: pa.Table, query, k: int, metric: str, where: str | None) -> None:
        """The hits are distinct current rows, and their distances are the `k` smallest."""
        rows = self.select_rows(FILTERS[where](self))
        distances = rows.compute_distances(query, metric)
        description = f"k={k}, metric={metric}, where={where}"
        assert hits.num_rows == min(k, len(distances)), description
        keys = hits["id"].to_pylist()
        assert len(set(keys)) == len(keys), description
        assert set(keys) <= set(rows.keys.tolist()), description
        indexes = [np.flatnonzero(rows.keys == key)[0] for key in keys]
        assert hits["score"].to_pylist() == rows.scores[indexes].tolist(), description
        for expected in (distances[indexes], np.sort(distances)[:k]):
            np.testing.assert_allclose(hits["_distance"], expected, 1e-4, 1e-4, err_msg=description)
