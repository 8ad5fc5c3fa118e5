"""Builds and commits single segments with the options that their index has."""

import dataclasses
import json
import uuid
from typing import Any

import lance
from index_messages import decode_message, encode_message
from lance.optimize import OptimizeIndexTask

Json = dict[str, Any]

# The field numbers of `IndexMetadata`.
UUID, FIELD_IDS, NAME, DATASET_VERSION, COVERAGE, DETAILS, INDEX_VERSION = range(1, 8)
FILES = 10
EMPTY_ROARING_BITMAP = (12346).to_bytes(8, "little")
# The fields of each details message that users choose. The others describe the file format.
OPTION_FIELD_NUMBERS = {
    "InvertedIndexDetails": {*range(1, 12), 13, 14},
    "JsonIndexDetails": {1},
    "MinHashLshIndexDetails": {1, 2, 3},
    "VectorIndexDetails": {1, 3, 4, 5, 6, 8},
    "ZoneMapIndexDetails": {1},
}
SCAN_PROPERTY = "pennon.index_scan"


def convert_summary(name: str, summary: Json) -> lance.Index:
    details = summary["details"]
    return lance.Index(
        uuid=summary["uuid"],
        name=name,
        fields=summary["field_ids"],
        dataset_version=summary["dataset_version"],
        fragment_ids=set(summary["fragment_ids"]),
        index_version=summary["index_version"],
        files=[lance.IndexFile(*file) for file in summary["files"]] or None,
        index_details=details and (details[0], bytes(details[1])),
        covering_fields=summary["covering_field_ids"],
    )


def describe_index(dataset: lance.LanceDataset, name: str) -> Any:
    """Fails if Lance cannot describe any one index of `dataset`, so prefer the job's segments."""
    [index] = [it for it in dataset.describe_indices() if it.name == name]
    return index


def list_fragment_ids(dataset: lance.LanceDataset) -> list[int]:
    return [fragment.fragment_id for fragment in dataset.get_fragments()]


def check_same_options(old: lance.Index, new: lance.Index) -> None:
    """Old releases of Lance recorded no options in `old`."""
    if not old.index_details or not old.index_details[1]:
        return

    def list_options(segment: lance.Index) -> Any:
        message_name = segment.index_details[0].rsplit(".", 1)[-1]
        numbers = OPTION_FIELD_NUMBERS.get(message_name, ())
        fields = decode_message(segment.index_details[1])
        return message_name, {number: value for number, value in fields if number in numbers}

    if list_options(old) != list_options(new):
        raise ValueError(
            f"the options would change from {list_options(old)} to {list_options(new)}"
        )


def commit_segment(
    dataset: lance.LanceDataset, segment: lance.Index, replaced: list[lance.Index], is_scan: bool
) -> None:
    """`is_scan` tells the node that `segment` has no entry of the `replaced` segments."""
    operation = lance.LanceOperation.CreateIndex([segment], replaced)
    properties = {SCAN_PROPERTY: "true"} if is_scan else {}
    transaction = lance.Transaction(dataset.version, operation, transaction_properties=properties)
    lance.LanceDataset.commit(dataset, transaction)


def encode_reference(segment: lance.Index) -> str:
    """An `IndexMetadata` message that identifies `segment`, and covers no fragment."""
    fields = [
        (UUID, encode_message([(1, uuid.UUID(segment.uuid).bytes)])),
        *((FIELD_IDS, field_id) for field_id in segment.fields),
        (NAME, segment.name.encode()),
        (DATASET_VERSION, segment.dataset_version),
        (COVERAGE, EMPTY_ROARING_BITMAP),
        (INDEX_VERSION, segment.index_version),
    ]
    if segment.index_details:
        type_url, value = segment.index_details
        fields.append((DETAILS, encode_message([(1, type_url.encode()), (2, value)])))
    return encode_message(fields).hex()


def rescan_segments(
    dataset: lance.LanceDataset, segments: list[lance.Index], fragment_ids: list[int]
) -> None:
    """Replaces `segments` of a scalar index by one that is built from the rows of `fragment_ids`.

    Lance takes the options from the files of a segment, as it does for new rows.
    """
    reference = encode_reference(segments[-1])
    # Without rows to add, Lance builds a segment only as the merge of two, here of no coverage.
    old_segments = [] if fragment_ids else [reference, reference]
    task = {
        "plan_id": str(uuid.uuid4()),
        "read_version": dataset.version,
        "group": 0,
        "fragments": fragment_ids,
        "reference": reference,
        "old_segments": old_segments,
        "num_indices_to_merge": len(old_segments),
        "enable_partition_rebalancing": False,
        "retrain": False,
    }
    result = OptimizeIndexTask.from_json(json.dumps(task)).execute(dataset)
    fields = decode_message(bytes.fromhex(json.loads(result.json())["segment"]))
    values = dict(fields)
    details = dict(decode_message(values[DETAILS]))
    files = [dict(decode_message(value)) for number, value in fields if number == FILES]
    segment = dataclasses.replace(
        segments[-1],
        uuid=str(uuid.UUID(bytes=dict(decode_message(values[UUID]))[1])),
        dataset_version=dataset.version,
        fragment_ids=set(fragment_ids),
        index_version=values.get(INDEX_VERSION, 0),
        files=[lance.IndexFile(file[1].decode(), file.get(2, 0)) for file in files],
        index_details=(details[1].decode(), details.get(2, b"")),
    )
    check_same_options(segments[-1], segment)
    commit_segment(dataset, segment, segments, is_scan=True)
