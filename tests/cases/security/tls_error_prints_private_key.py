"""A node gets its TLS key in two common wrong forms: the PEM text in PENNON_TLS_PRIVATE_KEY_FILE,
and a file whose newlines became spaces. No configuration error may show a secret, but each error
holds the whole private key, the second as a list of bytes. `--control` names a missing file.
"""

import os
import re
import subprocess

import tomllib
from support.harness import FAST_STORE, IS_CONTROL, Cluster, finish

with Cluster(*FAST_STORE, "--tls", "--cache-nodes", 1, "--catalog-nodes", 1) as cluster:
    node = cluster.caches[0]
    cluster.kill(node)
    pem_text = open(tomllib.load(open(node["config_file"], "rb"))["tls"]["private_key_file"]).read()
    with open(f"{cluster.dir}/one_line.pem", "w") as file:
        file.write(pem_text.replace("\n", " ") + "\n")
    values = (
        {"missing file": f"{cluster.dir}/missing.pem"}
        if IS_CONTROL
        else {"PEM text": pem_text, "one-line file": file.name}
    )
    leaking_forms = []
    for form, value in values.items():
        result = subprocess.run(
            node["command"],
            env={**os.environ, "PENNON_TLS_PRIVATE_KEY_FILE": value},
            capture_output=True,
            text=True,
            timeout=60,
        )
        assert result.returncode == 1, f"the node exited with {result.returncode}"
        decoded_bytes = "".join(
            chr(int(number)) for number in re.findall(r"\b\d{2,3}\b", result.stderr)
        )
        if all(line in result.stderr + decoded_bytes for line in pem_text.splitlines()[1:-1]):
            leaking_forms.append(form)
finish(
    not leaking_forms, "no error holds the private key", f"the errors for {leaking_forms} hold it"
)
