"""A cache node with `use_environment_credentials` inherits AWS_ENDPOINT_URL_S3, which names a store
with a copy of the bucket, as after a migration. It is ready, and acknowledges an append whose file
is not at `store.endpoint`. With --control the variable is not set.
"""

import os
import socket
import subprocess

import pyarrow as pa
from support.harness import (
    BINARY,
    IS_CONTROL,
    SMALL_CLUSTER,
    Cluster,
    attempt,
    call_route,
    finish,
    format_result,
    restart_cache_nodes,
    wait_until,
)
from support.lance_clients import Bucket, connect_s3

with Cluster(*SMALL_CLUSTER) as cluster, socket.socket() as port_socket:
    bucket, store, node = Bucket(cluster), cluster.ready["store"], cluster.caches[0]
    call_route(cluster, "create", pa.table({"id": [1]}))
    port_socket.bind(("127.0.0.1", 0))
    copy_address = f"127.0.0.1:{port_socket.getsockname()[1]}"
    port_socket.close()
    cluster.children.append(
        subprocess.Popen(
            [
                BINARY,
                "store-sim",
                "--address",
                copy_address,
                "--data-dir",
                f"{cluster.dir}/copy",
                "--metrics-address",
                "127.0.0.1:0",
                "--behavior-error-rate",
                "0",
            ],
            stderr=subprocess.DEVNULL,
            env={**os.environ, "PENNON_SECRET_ACCESS_KEY": store["secret_access_key"]},
        )
    )
    copy_client = connect_s3({**bucket.options, "aws_endpoint": f"http://{copy_address}"})
    assert wait_until(
        lambda: isinstance(
            attempt(lambda: copy_client.list_objects_v2(Bucket=bucket.name))[0], dict
        ),
        20,
    )
    for key in bucket.list_keys(""):
        copy_client.put_object(
            Bucket=bucket.name,
            Key=key,
            Body=bucket.client.get_object(Bucket=bucket.name, Key=key)["Body"].read(),
        )

    environment = [
        "env",
        f"AWS_ACCESS_KEY_ID={store['access_key_id']}",
        f"AWS_SECRET_ACCESS_KEY={store['secret_access_key']}",
        *([] if IS_CONTROL else [f"AWS_ENDPOINT_URL_S3=http://{copy_address}"]),
    ]
    cluster.kill(node)
    cluster.start(
        node,
        "--store-use-environment-credentials",
        "--store-endpoint",
        store["endpoint"],
        prefix=environment,
    )
    result, _ = attempt(lambda: call_route(cluster, "insert", pa.table({"id": [2]})))
    print("append:", format_result(result))
    restart_cache_nodes(cluster)
    expected = [1] if isinstance(result, Exception) else [1, 2]
    actual, _ = attempt(lambda: cluster.connect().open_table("t").take([0, 1])["id"].to_pylist())
finish(
    actual == expected, f"the ids {expected} on a node without the variable", format_result(actual)
)
