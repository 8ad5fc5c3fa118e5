# load: heavy
"""The last commit of each of several tables has 29 MB of keys. A node of 256 MiB deregisters them at
once, and loads each delta before it reserves memory, so it exceeds `memory_bytes`. So do concurrent
`version/create` requests for such a version, as each is checked for a repeat.
With --control the commits are small.
"""

from concurrent.futures import ThreadPoolExecutor

from support.bulk_loads import generate_keys
from support.deployment import Deployment
from support.harness import IS_CONTROL, PeakRss, finish
from support.large_transactions import start_reader

MEMORY_MIB, NAMES = 256, [f"t{index}" for index in range(10)]
keys = generate_keys(100 if IS_CONTROL else 800_000, 36)

with Deployment(1, 1, cache={"export_requests_per_s": 0}, latency_ms=(0, 0)) as cluster:
    for name in NAMES:
        table = cluster.connect().create_table(name, [{"id": "a"}], primary_key="id")
        table.delete(keys=keys)
    location = table.describe().location
    reader = start_reader(cluster, MEMORY_MIB)

    def create_existing_version(name):
        body = {"version": 2, "manifest_path": f"{location}/_versions/2.manifest-{name}"}
        return cluster.post(f"table/{NAMES[-1]}/version/create", body, node=reader)

    def deregister_table(name):
        return cluster.post(f"table/{name}/deregister", node=reader)

    peaks_mib = {}
    for send_request, expected_status in [(create_existing_version, 409), (deregister_table, 200)]:
        with PeakRss([{"pid": reader.process.pid}]) as peak, ThreadPoolExecutor(len(NAMES)) as pool:
            for response in pool.map(send_request, NAMES):
                assert response.status_code in (expected_status, 429), response.text
        peaks_mib[send_request.__name__] = peak.mib
finish(max(peaks_mib.values()) <= MEMORY_MIB * 1.15, f"about {MEMORY_MIB} MiB at most", peaks_mib)
