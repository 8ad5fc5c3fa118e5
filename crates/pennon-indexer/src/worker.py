"""Builds index segments with pylance. The binary embeds this file.

It reads a job from each line of its input, and answers with the error of each failed index.
"""

import json
import os
import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import lance
import lance_namespace

MAX_PARALLEL_INDEX_COUNT = 4
CACHE_BYTES = 256 << 20
Json = dict[str, Any]


def describe_vector_index(
    dataset: lance.LanceDataset, name: str, details: Json
) -> tuple[str, Json]:
    """The type and the options of an index. Those of old releases have no details."""
    statistics = dataset.stats.index_stats(name)
    options = {
        "metric": details.get("metric_type") or statistics["indices"][0]["metric_type"],
        "target_partition_size": details.get("target_partition_size"),
        "m": details.get("hnsw", {}).get("max_connections"),
        "ef_construction": details.get("hnsw", {}).get("construction_ef"),
        "num_bits": details.get("compression", {}).get("num_bits"),
        "num_sub_vectors": details.get("compression", {}).get("num_sub_vectors"),
    }
    return statistics["index_type"], options


def describe_index(dataset: lance.LanceDataset, name: str) -> tuple[str, Json]:
    """The type and the options with which an existing index was built."""
    [index] = [it for it in dataset.describe_indices() if it.name == name]
    if index.type_url.endswith("VectorIndexDetails"):
        return describe_vector_index(dataset, name, index.details)
    index_type = index.index_type.upper().replace("LABELLIST", "LABEL_LIST")
    options = dict(index.details) if index_type == "INVERTED" else {}
    if granularity := options.get("document_granularity"):
        options["document_granularity"] = lance.query.DocumentGranularity(granularity)
    return index_type, options


def create_index(dataset: lance.LanceDataset, name: str, request: Json) -> None:
    column, index_type = request["column"], request["index_type"]
    options = {**request["vector_options"], **request["text_options"]}
    if request["is_rebuild"]:
        index_type, options = describe_index(dataset, name)
    options = {key: value for key, value in options.items() if value is not None}
    if not index_type.startswith("IVF_"):
        dataset.create_scalar_index(column, index_type, name=name, replace=True, **options)
        return
    if index_type.endswith("_PQ") and "num_sub_vectors" not in options:
        data_type = dataset.scanner(columns=[column]).projected_schema[0].type
        dimension = getattr(data_type, "list_size", None) or data_type.value_type.list_size
        options["num_sub_vectors"] = dimension // next(
            n for n in (8, 4, 2, 1) if dimension % n == 0
        )
    dataset.create_index(column, index_type, name=name, replace=True, **options)


def merge_segments(dataset: lance.LanceDataset, name: str, summaries: list[Json]) -> None:
    segments = [
        lance.Index(
            uuid=it["uuid"],
            name=name,
            fields=it["field_ids"],
            dataset_version=it["dataset_version"],
            fragment_ids=set(it["fragment_ids"]),
            index_version=it["index_version"],
            files=[lance.IndexFile(*file) for file in it["files"]] or None,
            index_details=(it["details"][0], bytes(it["details"][1])),
            covering_fields=it["covering_field_ids"],
        )
        for it in summaries
    ]
    merged_segment = dataset.merge_existing_index_segments(segments)
    operation = lance.LanceOperation.CreateIndex([merged_segment], segments)
    lance.LanceDataset.commit(dataset, operation, read_version=dataset.version)


def run_step(dataset: lance.LanceDataset, name: str, step: Json) -> None:
    if step["kind"] == "create":
        create_index(dataset, name, step["request"])
    elif step["kind"] == "merge":
        merge_segments(dataset, name, step["segments"])
    elif step["kind"] == "retrain":
        dataset.optimize.optimize_indices(index_names=[name], retrain=True)
    else:
        count = step["merge_count"]
        dataset.optimize.optimize_indices(index_names=[name], num_indices_to_merge=count)


def run_job(job: Json) -> dict[str, str]:
    # The namespace only refreshes the credentials.
    namespace = lance_namespace.connect("rest", job["namespace_properties"])
    errors = {}

    def build_index(name: str) -> None:
        # Every step commits the same version number, which a session caches.
        for step in job["steps"][name]:
            try:
                dataset = lance.LanceDataset(
                    job["table_uri"],
                    job["version"],
                    storage_options=job["storage_options"],
                    session=lance.Session(CACHE_BYTES, CACHE_BYTES),
                    namespace_client=namespace,
                    table_id=job["table_path"],
                )
                run_step(dataset, name, step)
            except BaseException as error:  # A panic in Lance is not an `Exception`.
                errors[name] = f"{step['kind']}: {error}"

    with ThreadPoolExecutor(MAX_PARALLEL_INDEX_COUNT) as executor:
        list(executor.map(build_index, job["steps"]))
    return errors


def read_jobs(jobs: "queue.Queue[str]") -> None:
    """Ends the process, also during a build, when the indexer has exited."""
    for line in sys.stdin:
        jobs.put(line)
    os._exit(0)


def main() -> None:
    # Libraries may print to standard output.
    replies = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    jobs: queue.Queue[str] = queue.Queue()
    threading.Thread(target=read_jobs, args=(jobs,), daemon=True).start()
    while True:
        print(json.dumps(run_job(json.loads(jobs.get()))), file=replies, flush=True)


main()
