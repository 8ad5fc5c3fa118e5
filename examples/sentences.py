"""Searches real sentences at a pinned version while another process edits the table.

It embeds sentences with all-MiniLM-L6-v2 (Sentence Transformers, Apache-2.0), loads them, has the
indexer build a vector index, and repeats the search for a query's top 10 during the edits.
The default sentences are those of the Python Language Reference (Python Software Foundation, PSF
License), which every Python installation has.

Start `pennon dev --data-dir data`, run the `export` line that it prints, and then:

    pip install ./python -r examples/requirements.txt
    python examples/sentences.py "How do I handle an error?"
"""

from __future__ import annotations

import argparse
import itertools
import multiprocessing
import re
import time
import uuid
from contextlib import suppress
from multiprocessing.synchronize import Event
from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
import onnxruntime
import pyarrow as pa
from huggingface_hub import hf_hub_download
from tokenizers import Padding, Tokenizer, Truncation

import pennon

MODEL = "Xenova/all-MiniLM-L6-v2"
BATCH_SIZE = 64
MAX_TOKEN_COUNT = 256
PARTITION_COUNT = 8
HIT_COUNT = 10
SEARCH_COUNT = 1000
INDEX_TIMEOUT_S = 120


class Embedder:
    def __init__(self) -> None:
        tokenizer = Tokenizer.from_file(hf_hub_download(MODEL, "tokenizer.json"))
        tokenizer.truncation, tokenizer.padding = Truncation(MAX_TOKEN_COUNT), Padding()
        self.tokenizer = tokenizer.compile()
        self.session = onnxruntime.InferenceSession(hf_hub_download(MODEL, "onnx/model.onnx"))

    def embed_sentences(self, sentences: list[str]) -> pa.FixedSizeListArray:
        """Averages the token embeddings of each sentence, and scales the result to unit length."""
        encodings = self.tokenizer.encode_batch(sentences)
        ids = np.array([encoding.ids for encoding in encodings], np.int64)
        mask = np.array([encoding.attention_mask for encoding in encodings], np.int64)
        inputs = {"input_ids": ids, "attention_mask": mask, "token_type_ids": np.zeros_like(ids)}
        sums = (self.session.run(None, inputs)[0] * mask[:, :, None]).sum(axis=1)
        vectors = (sums / np.linalg.norm(sums, axis=1, keepdims=True)).astype(np.float32)
        return pa.FixedSizeListArray.from_arrays(vectors.ravel(), vectors.shape[1])


def split_sentences(text: str) -> list[str]:
    """The distinct sentences of 40 to 300 characters, without indented code."""
    paragraphs = [part for part in re.split(r"\n\s*\n", text) if not part.startswith("   ")]
    parts = (re.split(r"(?<=[.?!])\s+", " ".join(paragraph.split())) for paragraph in paragraphs)
    sentences = dict.fromkeys(itertools.chain.from_iterable(parts))
    return [item for item in sentences if re.fullmatch(r"[^a-z*=+-].{38,298}[.?!]", item)]


def embed_rows(embedder: Embedder, sentences: list[str]) -> pa.Table:
    vectors = []
    for start in range(0, len(sentences), BATCH_SIZE):
        vectors.append(embedder.embed_sentences(sentences[start : start + BATCH_SIZE]))
        print(
            f"\rEmbedded {start + len(vectors[-1])} of {len(sentences)} sentences",
            end="",
            flush=True,
        )
    print()
    return pa.table(
        {"id": range(len(sentences)), "text": sentences, "vector": pa.chunked_array(vectors)}
    )


def increment_revision(text: str) -> str:
    match = re.match(r"\[revision (\d+)\] ", text)
    revision, start = (int(match[1]), match.end()) if match else (0, 0)
    return f"[revision {revision + 1}] {text[start:]}"


def edit_rows(table_name: str, keys: list[int], has_edited: Event, stop: Event) -> None:
    """Deletes the first of `keys`, and rewrites the others until `stop` is set."""
    table = pennon.connect().open_table(table_name)
    table.delete(keys=keys[:1])
    while not stop.is_set():
        snapshot = table.snapshot()
        rows = snapshot.get(keys[1:], columns=["id", "text"]).to_pylist()
        # After a concurrent edit of these rows the upsert is rejected, and they are read again.
        with suppress(pennon.ConflictError):
            snapshot.upsert([row | {"text": increment_revision(row["text"])} for row in rows])
            has_edited.set()


def find_nearest_rows(snapshot: pennon.Snapshot, query: pa.Array) -> pa.Table:
    return snapshot.search(query, HIT_COUNT, columns=["id", "text"])


def search_during_edits(
    table: pennon.Table, snapshot: pennon.Snapshot, query: pa.Array, hits: pa.Table
) -> list[float]:
    """Checks that the snapshot's hits do not change, and returns the latency of each search."""
    context = multiprocessing.get_context("spawn")
    has_edited, stop = context.Event(), context.Event()
    editor = context.Process(
        target=edit_rows, args=(table.name, hits["id"].to_pylist(), has_edited, stop)
    )
    editor.start()
    latencies_s = []
    try:
        while not has_edited.wait(0.1):
            if not editor.is_alive():
                raise RuntimeError("the editing process failed")
        for _ in range(SEARCH_COUNT):
            started_at = time.perf_counter()
            rows = find_nearest_rows(snapshot, query)
            latencies_s.append(time.perf_counter() - started_at)
            if rows != hits:
                raise RuntimeError(f"version {snapshot.version} changed: {rows}")
    finally:
        stop.set()
        editor.join()
    return latencies_s


def print_rows(title: str, rows: pa.Table) -> None:
    print(f"\n{title}")
    for row in rows.to_pylist():
        print(f"{row['id']:6}  {row['_distance']:.3f}  {row['text'][:100]}")


def build_index(table: pennon.Table) -> None:
    """A search needs no index. Without one, it compares all rows."""
    table.create_index("vector", "IVF_SQ", metric="cosine", num_partitions=PARTITION_COUNT)
    deadline = time.monotonic() + INDEX_TIMEOUT_S
    while (index := table.list_indexes()[0]).is_pending:
        if time.monotonic() > deadline:
            raise TimeoutError(f"the index is not built: {index.error or 'no indexer is running'}")
        time.sleep(0.1)


def search_table(table: pennon.Table, query: pa.Array) -> None:
    build_index(table)
    snapshot = table.snapshot()
    hits = find_nearest_rows(snapshot, query)
    latencies_s = search_during_edits(table, snapshot, query, hits)
    print_rows(f"The top {HIT_COUNT} at the pinned version {snapshot.version}:", hits)
    latest = table.snapshot()
    print_rows(
        f"The top {HIT_COUNT} at version {latest.version}, after the edits:",
        find_nearest_rows(latest, query),
    )
    median_ms = np.median(latencies_s) * 1000
    print(f"\n{SEARCH_COUNT} searches during the edits saw no change; median {median_ms:.2f} ms.")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("query", nargs="?", default="How do I handle an error?")
    parser.add_argument("--text-file", type=Path, help="a UTF-8 text to use instead")
    arguments = parser.parse_args()
    text_file = arguments.text_file
    sentences = split_sentences(
        text_file.read_text("utf-8-sig") if text_file else "\n\n".join(topics.values())
    )
    if len(sentences) < HIT_COUNT:
        parser.error(f"the text has {len(sentences)} sentences, fewer than {HIT_COUNT}")

    database, embedder = pennon.connect(), Embedder()
    name = f"sentences_{uuid.uuid4().hex[:8]}"
    table = database.create_table(name, embed_rows(embedder, sentences), primary_key="id")
    try:
        search_table(table, embedder.embed_sentences([arguments.query]).values)
    finally:
        database.drop_table(name)


if __name__ == "__main__":
    main()
