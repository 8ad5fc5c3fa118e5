# load: heavy
"""A read key's refused drops, each with a transaction id and a name of 30 KB, fill every voter's memory.

The catalog keeps each message as the outcome of its id. --control sends no transaction id.
"""

from concurrent.futures import ThreadPoolExecutor

from support.harness import IS_CONTROL, SMALL_CLUSTER, Cluster, create_key, finish, rss_mib

REQUEST_COUNT, MAX_GROWTH_MIB = 2000, 30


def send_drop(_):
    query = {} if IS_CONTROL else {"transaction_id": database.create_transaction_id()}
    return cluster.post(f"/v1/table/{'x' * 30_000}$t/drop", {}, key=read_key, **query).status_code


with Cluster(*SMALL_CLUSTER) as cluster, ThreadPoolExecutor(4) as executor:
    read_key = create_key(cluster, "tenant", "read")
    database, first_mib = cluster.connect(read_key), rss_mib(cluster.catalogs[0])
    statuses = set(executor.map(send_drop, range(REQUEST_COUNT)))
    assert statuses <= {400, 403}, statuses
    growth_mib = rss_mib(cluster.catalogs[0]) - first_mib
finish(
    growth_mib < MAX_GROWTH_MIB,
    f"the voter grows by under {MAX_GROWTH_MIB} MiB",
    f"{growth_mib} MiB",
)
