"""A catalog node restarts with another cluster_secret, as in a rotation. A log or `pennon status`
should name that cause. The node instead reports that its running peers do not answer, and suggests
forced admission.
"""

import re
import time

from support.harness import Cluster, exit_case

with Cluster() as cluster:
    node = cluster.catalogs[-1]
    cluster.kill(node)
    with open(node["config_file"]) as config_file:
        configuration = config_file.read()
    with open(node["config_file"], "w") as config_file:
        config_file.write(
            re.sub(r"(?m)^cluster_secret = .*$", f'cluster_secret = "{"0" * 64}"', configuration)
        )
    cluster.start(node, wait=False)
    time.sleep(10)
    output = (
        "".join(cluster.log(catalog) for catalog in cluster.catalogs) + cluster.cli("status").stdout
    )
    last_line = cluster.log(node).splitlines()[-1]
names_cause = re.search(r"secret|authenticat", output, re.IGNORECASE) is not None
print(
    f"expected a message that names cluster_secret, got {'one' if names_cause else last_line.partition('status=')[2] or last_line}"
)
exit_case(has_failed=not names_cause)
