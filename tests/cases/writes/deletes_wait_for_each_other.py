"""Ten clients each delete 800,000 keys from their own table through an idle node of 384 MiB. The transport
holds each message in the pool `large`, and each delete then waits for more than all the messages leave of it.
None proceeds until a reservation times out after 10 s, and the repeats
deadlock again, so deletes that take 1 s each end in OutcomeUnknown after 60 s.

Promises: B6, M7. With --control they delete one after the other, in about 10 s in all.
"""

from concurrent.futures import ThreadPoolExecutor

from support.bulk_loads import generate_keys
from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, attempt, finish, format_result

CLIENT_COUNT = 10
keys = generate_keys(800_000, 36)


def delete_keys(table):
    return attempt(lambda: table.delete(keys=keys).version)


with Cluster(*SMALL_CLUSTER, "--memory-bytes", "384MiB", "--disk-bytes", 0) as cluster:
    tables = [
        cluster.connect().create_table(f"t{index}", [{"id": "a"}], primary_key="id")
        for index in range(CLIENT_COUNT)
    ]
    with ThreadPoolExecutor(1 if IS_CONTROL else CLIENT_COUNT) as pool:
        results = list(pool.map(delete_keys, tables))
finish(
    all(isinstance(version, int) for version, _ in results),
    "every delete lands",
    [(format_result(version)[:120], round(duration_s)) for version, duration_s in results],
)
