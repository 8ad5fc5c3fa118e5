"""Trains vector indexes, and finds the vectors that Lance cannot index."""

import collections

import lance
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from index_messages import decode_message, encode_message
from index_segments import (
    Json,
    check_same_options,
    commit_segment,
    describe_index,
    list_fragment_ids,
)

# Lance records only the mean size of the partitions, so this runtime hint has the requested count.
PARTITION_COUNT_HINT = "pennon.num_partitions"
RUNTIME_HINTS_FIELD_NUMBER = 9
FRAGMENTS_FIELD_NUMBER, DELETION_FILE_FIELD_NUMBER = 2, 3
DELETION_FILE_TYPES = ["array", "bitmap"]
# The squared distance of two vectors is at most four times the larger squared norm.
MAX_SQUARED_NORM = float(np.finfo(np.float32).max) / 4


def train_index(
    dataset: lance.LanceDataset,
    name: str,
    column: str,
    index_type: str,
    options: Json,
    requested_partition_count: int | None,
) -> lance.Index:
    options = {key: value for key, value in options.items() if value is not None}
    if index_type.endswith("_PQ") and "num_sub_vectors" not in options:
        data_type = dataset.scanner(columns=[column]).projected_schema[0].type
        dimension = getattr(data_type, "list_size", None) or data_type.value_type.list_size
        options["num_sub_vectors"] = dimension // next(
            n for n in (8, 4, 2, 1) if dimension % n == 0
        )
    fragment_ids = list_fragment_ids(dataset)
    segment = dataset.create_index_uncommitted(
        column, index_type, name=name, replace=True, fragment_ids=fragment_ids, **options
    )
    if requested_partition_count:
        hint = [(1, PARTITION_COUNT_HINT.encode()), (2, str(requested_partition_count).encode())]
        type_url, value = segment.index_details
        suffix = encode_message([(RUNTIME_HINTS_FIELD_NUMBER, encode_message(hint))])
        segment.index_details = (type_url, value + suffix)
    return segment


def get_requested_partition_count(segments: list[lance.Index]) -> int | None:
    details = segments[0].index_details
    for number, value in decode_message(details[1] if details else b""):
        hint = dict(decode_message(value)) if number == RUNTIME_HINTS_FIELD_NUMBER else {}
        if hint.get(1) == PARTITION_COUNT_HINT.encode():
            return int(hint[2])
    return None


def rebuild_vector_index(dataset: lance.LanceDataset, segments: list[lance.Index]) -> None:
    """Trains the index again with its options."""
    name = segments[-1].name
    index = describe_index(dataset, name)
    details, requested_count = index.details, get_requested_partition_count(segments)
    hnsw, compression = details.get("hnsw", {}), details.get("compression", {})
    hints = details.get("runtime_hints", {})
    integer_hints = {
        key.removeprefix("lance.ivf."): int(value)
        for key, value in hints.items()
        if key in ("lance.ivf.sample_rate", "lance.ivf.max_iters")
    }
    partition_count = requested_count
    # Given a count and no size, Lance records the mean size, which each later training would keep.
    if partition_count is None and index.num_rows_indexed and details.get("target_partition_size"):
        partition_count = dataset.stats.index_stats(name)["indices"][0]["num_partitions"]
    options = {
        "metric": details["metric_type"],
        "num_partitions": partition_count,
        "target_partition_size": None if requested_count else details.get("target_partition_size"),
        "m": hnsw.get("max_connections"),
        "ef_construction": hnsw.get("construction_ef"),
        "max_level": hnsw.get("max_level"),
        "num_bits": compression.get("num_bits"),
        "num_sub_vectors": compression.get("num_sub_vectors"),
        "skip_transpose": hints.get("lance.skip_transpose") == "true",
        **integer_hints,
    }
    column = index.field_names[0]
    segment = train_index(dataset, name, column, index.index_type, options, requested_count)
    check_same_options(segments[-1], segment)
    commit_segment(dataset, segment, segments, is_scan=True)


def find_overflowing_rows(vectors: pa.Array) -> np.ndarray:
    """The positions of the rows with a vector that exceeds `MAX_SQUARED_NORM`."""
    vectors = getattr(vectors, "storage", vectors)
    if not pa.types.is_fixed_size_list(vectors.type):
        row_indexes = pc.list_parent_indices(vectors).to_numpy()
        return row_indexes[find_overflowing_rows(vectors.flatten())]
    values = vectors.flatten().to_numpy(zero_copy_only=False).astype(np.float64)
    with np.errstate(over="ignore"):
        squared_norms = np.square(values).reshape(-1, vectors.type.list_size).sum(axis=1)
    valid_indexes = np.flatnonzero(vectors.is_valid().to_numpy(zero_copy_only=False))
    return valid_indexes[squared_norms > MAX_SQUARED_NORM]


def hide_overflowing_rows(
    dataset: lance.LanceDataset, column: str, fragment_ids: set[int]
) -> bytes:
    """A manifest of `dataset` without the rows of `fragment_ids` whose L2 distances overflow.

    It is never committed. A build from it covers those rows and has no entry for them, as for
    a vector with an infinite element.
    """
    fragments = [it for it in dataset.get_fragments() if it.fragment_id in fragment_ids]
    offsets_by_id = collections.defaultdict(list)
    for batch in dataset.to_batches(columns=[column], fragments=fragments, with_row_address=True):
        for address in batch["_rowaddr"].to_numpy()[find_overflowing_rows(batch[0])].tolist():
            offsets_by_id[address >> 32].append(address & 0xFFFFFFFF)
    fields = []
    for number, value in decode_message(dataset._ds.serialized_manifest()):
        fragment_fields = decode_message(value) if number == FRAGMENTS_FIELD_NUMBER else None
        fragment_id = fragment_fields and dict(fragment_fields).get(1, 0)
        if fragment_fields and fragment_id in offsets_by_id:
            fragment = dataset.get_fragment(fragment_id).delete_rows(offsets_by_id[fragment_id])
            if fragment is None:
                continue
            file = fragment.deletion_file
            file_type = DELETION_FILE_TYPES.index(file.file_type)
            file_values = [file_type, file.read_version, file.id, file.num_deleted_rows]
            value = encode_message(
                [it for it in fragment_fields if it[0] != DELETION_FILE_FIELD_NUMBER]
                + [(DELETION_FILE_FIELD_NUMBER, encode_message(list(enumerate(file_values, 1))))]
            )
        fields.append((number, value))
    return encode_message(fields)
