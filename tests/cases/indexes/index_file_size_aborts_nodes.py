# load: heavy
"""A write key commits a manifest that changes the recorded size of a file of an existing index. The
commit must be refused, but it lands, and every cache node on which a Lance client opens the table
aborts, also after a restart. `--control` keeps the size.
"""

import time

import pyarrow as pa
from support.harness import (
    FAST_STORE,
    IS_CONTROL,
    Cluster,
    PeakRss,
    attempt,
    count_running,
    create_key,
    find_log_line,
    finish,
)
from support.manifests import UPDATE_CONFIG, Gateway, decode_message, get_field, set_field

with Cluster(*FAST_STORE) as cluster, PeakRss(cluster.caches, kill_mib=2048):
    write_key, read_key = (
        create_key(cluster, "tenant", "write"),
        create_key(cluster, "tenant", "read"),
    )
    table = cluster.connect(write_key).create_table("tenant$t", pa.table({"id": range(100)}))
    table.snapshot().to_lance().create_scalar_index("id", "BTREE")
    gateway = Gateway(cluster, "tenant$t", write_key)
    manifest = gateway.read_manifest(gateway.version)
    index = manifest.indices[0]
    position = next(position for position, field in enumerate(index) if field[0] == 10)
    file = decode_message(index[position][1])
    if not IS_CONTROL:
        set_field(file, 2, get_field(file, 2) | 1 << 60)
    index[position] = (10, file)
    result, _ = attempt(lambda: gateway.commit_manifest(manifest, UPDATE_CONFIG))

    def open_table_on_each_node():
        for node in cluster.caches:
            reader = attempt(
                lambda: Gateway(cluster, "tenant$t", read_key, node["url"], timeout_s=10)
            )[0]
            attempt(lambda: reader.read_manifest(reader.version))
            time.sleep(1.5)
        return count_running(cluster.caches)

    running_counts = [open_table_on_each_node()]
    for node in cluster.caches:
        cluster.kill(node)
        cluster.start(node)
    running_counts.append(open_table_on_each_node())
    log_line = find_log_line(cluster, cluster.caches, "memory allocation")
finish(
    running_counts == [3, 3],
    "3 cache nodes run after the table is opened on each, before and after a restart",
    f"the commit {'was refused' if isinstance(result, Exception) else 'landed'}; {running_counts} nodes run; log: {log_line}",
)
