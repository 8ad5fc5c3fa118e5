"""A pylance writer appends 100,000 rows with 100-byte keys, and dies between staging its manifest
and `version/create`. A dead writer should cost one timeout of at most 8 s. For 120 s the node
instead refuses every Lance commit, of any table and tenant, with `Overloaded`. `--control` lets the
writer finish.
"""

import multiprocessing
import os
import time

import lance
import lance.namespace
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, create_key, finish


def append_rows(url, key, exits_before_commit):
    class ExitingNamespace(lance.namespace.RestNamespace):
        def create_table_version(self, request):
            return os._exit(9) if exits_before_commit else super().create_table_version(request)

    dataset = lance.dataset(
        namespace_client=ExitingNamespace(**{"uri": url, "header.x-api-key": key}),
        table_id=["first", "pages"],
    )
    dataset.insert(
        pa.table(
            {"url": [f"https://example.com/{os.urandom(40).hex()}" for _ in range(100_000)]},
            schema=dataset.schema,
        )
    )


if __name__ == "__main__":
    with Cluster(*FAST_STORE) as cluster:
        first_key, second_key = (
            create_key(cluster, "first", "write"),
            create_key(cluster, "second", "write"),
        )
        cluster.post(
            "/v1/table/first$pages/create", pa.table({"url": ["a"]}), primary_key="url"
        ).raise_for_status()
        cluster.post("/v1/table/second$t/create", pa.table({"id": [0]})).raise_for_status()
        writer = multiprocessing.get_context("spawn").Process(
            target=append_rows, args=(cluster.url, first_key, not IS_CONTROL)
        )
        writer.start(), writer.join()
        assert writer.exitcode == (0 if IS_CONTROL else 9), (
            f"the writer exited with {writer.exitcode}"
        )
        namespace = lance.namespace.RestNamespace(
            **{"uri": cluster.url, "header.x-api-key": second_key}
        )
        start_time, errors = time.time(), []
        while time.time() - start_time < 140:
            result, _ = attempt(
                lambda: lance.dataset(namespace_client=namespace, table_id=["second", "t"]).insert(
                    pa.table({"id": [1]})
                )
            )
            if not isinstance(result, Exception):
                break
            errors.append(str(result))
        duration_s = time.time() - start_time
    cause = next(
        (
            error[error.index("the node already") :][:60]
            for error in errors
            if "the node already" in error
        ),
        None,
    )
    finish(
        duration_s < 15 and not errors,
        "another tenant's pylance append of one row lands within 15 s",
        f"it took {duration_s:.0f} s and {len(errors)} failed calls; cause: {cause}",
    )
