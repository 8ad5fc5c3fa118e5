"""A registration is refused because one key has over 1,023 bytes. The user deletes that row, and
the registration succeeds. Then every get, upsert, append and delete by key fails with the deleted
key's error. With --control the deleted key is short.
"""

import lance
import pyarrow as pa
from support.harness import FAST_STORE, IS_CONTROL, Cluster, attempt, finish

DELETED_KEY = "https://example.com/?q=" + "x" * (10 if IS_CONTROL else 2000)
SCHEMA = pa.schema(
    [
        pa.field("url", pa.string(), False, {"lance-schema:unenforced-primary-key": "true"}),
        ("rank", pa.int64()),
    ]
)

with Cluster("--catalog-nodes", 1, "--cache-nodes", 1, *FAST_STORE) as cluster:
    store, location = cluster.ready["store"], "old/pages.lance"
    options = {
        "aws_endpoint": store["endpoint"],
        "aws_region": store["region"],
        "allow_http": "true",
        "aws_access_key_id": store["access_key_id"],
        "aws_secret_access_key": store["secret_access_key"],
    }
    urls = [DELETED_KEY if rank == 3 else f"https://example.com/{rank}" for rank in range(100)]
    dataset = lance.write_dataset(
        pa.table({"url": urls, "rank": range(100)}, SCHEMA),
        f"s3://{store['bucket']}/{location}",
        enable_stable_row_ids=True,
        storage_options=options,
    )
    if not IS_CONTROL:
        print(
            "first registration:",
            cluster.post("/v1/table/pages/register", {"location": location}).text,
        )
    dataset.delete("rank = 3")
    response = cluster.post("/v1/table/pages/register", {"location": location})
    print("registration after the delete:", response.status_code)
    if 400 <= response.status_code < 500 and not IS_CONTROL:
        finish(True, "a usable table or a refusal", response.text)
    table = cluster.connect().open_table("pages")
    calls = {
        "get": lambda: table.get(keys=[urls[1]]).to_pylist(),
        "upsert": lambda: table.upsert([{"url": urls[2], "rank": -2}]),
        "append": lambda: table.append([{"url": "https://example.com/new", "rank": 100}]),
        "delete": lambda: table.delete(keys=[urls[4]]),
    }
    results = {name: attempt(call)[0] for name, call in calls.items()}
is_right = results["get"] == [{"url": urls[1], "rank": 1}] and not any(
    isinstance(it, Exception) for it in results.values()
)
finish(is_right, "get, upsert, append and delete succeed", results)
