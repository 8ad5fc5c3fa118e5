"""Builds index segments with pylance. The binary embeds this file and its modules.

It reads a job from each line of its input, and answers with the error of each failed index.
"""

import json
import os
import queue
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import lance
import lance_namespace
from index_segments import (
    Json,
    commit_segment,
    convert_summary,
    describe_index,
    list_fragment_ids,
    rescan_segments,
)
from vector_indexes import (
    get_requested_partition_count,
    hide_overflowing_rows,
    rebuild_vector_index,
    train_index,
)

MAX_PARALLEL_INDEX_COUNT = 4
CACHE_BYTES = 256 << 20
# Lance's error for a vector whose distances to all centroids overflow.
OVERFLOW_MESSAGE = "null partition ID"


def create_index(
    dataset: lance.LanceDataset, name: str, request: Json, segments: list[lance.Index]
) -> None:
    column, index_type = request["column"], request["index_type"]
    if request["is_rebuild"]:
        # Lance infers the type of a segment that has no details.
        details = segments[-1].index_details
        type_url = details[0] if details else describe_index(dataset, name).type_url
        if type_url.endswith("VectorIndexDetails"):
            rebuild_vector_index(dataset, segments)
        else:
            rescan_segments(dataset, segments, list_fragment_ids(dataset))
    elif index_type.startswith("IVF_"):
        options = request["vector_options"]
        segment = train_index(dataset, name, column, index_type, options, options["num_partitions"])
        commit_segment(dataset, segment, segments, is_scan=True)
    else:
        options = {key: it for key, it in request["text_options"].items() if it is not None}
        dataset.create_scalar_index(column, index_type, name=name, replace=True, **options)


def list_covered_ids(segments: list[lance.Index]) -> set[int]:
    return {id for it in segments for id in it.fragment_ids}


def run_step(
    dataset: lance.LanceDataset, name: str, step: Json, segments: list[lance.Index]
) -> None:
    sources = [convert_summary(name, it) for it in step.get("segments", [])]
    if step["kind"] == "create":
        create_index(dataset, name, step["request"], segments)
    elif step["kind"] == "merge":
        merged_segment = dataset.merge_existing_index_segments(sources)
        commit_segment(dataset, merged_segment, sources, is_scan=False)
    elif step["kind"] == "rescan":
        covered_ids = list_covered_ids(sources)
        rescan_segments(dataset, sources, sorted(covered_ids & set(list_fragment_ids(dataset))))
    elif step["kind"] == "append":
        count = step["merge_count"]
        dataset.optimize.optimize_indices(index_names=[name], num_indices_to_merge=count)
    elif get_requested_partition_count(segments):
        rebuild_vector_index(dataset, segments)
    else:
        dataset.optimize.optimize_indices(index_names=[name], retrain=True)


def run_job(job: Json) -> dict[str, str]:
    # The namespace only refreshes the credentials.
    namespace = lance_namespace.connect("rest", job["namespace_properties"])
    errors = {}

    def open_dataset(manifest: bytes | None = None) -> lance.LanceDataset:
        # Every step commits the same version number, which a session caches.
        return lance.LanceDataset(
            job["table_uri"],
            job["version"],
            storage_options=job["storage_options"],
            serialized_manifest=manifest,
            session=lance.Session(CACHE_BYTES, CACHE_BYTES),
            namespace_client=namespace,
            table_id=job["table_path"],
        )

    def build_segment(name: str, step: Json) -> None:
        index, dataset = job["indexes"][name], open_dataset()
        segments = [convert_summary(name, it) for it in index["segments"]]
        try:
            run_step(dataset, name, step, segments)
        except (OSError, ValueError) as error:
            if OVERFLOW_MESSAGE not in str(error):
                raise
            read_ids = set(list_fragment_ids(dataset))
            if step["kind"] == "append":
                read_ids -= list_covered_ids(segments)
            manifest = hide_overflowing_rows(dataset, index["columns"][0], read_ids)
            run_step(open_dataset(manifest), name, step, segments)

    def build_index(name: str) -> None:
        for step in job["steps"][name]:
            try:
                build_segment(name, step)
            except BaseException as error:  # A panic in Lance is not an `Exception`.
                errors.setdefault(name, f"{step['kind']}: {error}")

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
