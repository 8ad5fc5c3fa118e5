"""A deployment with TLS files that a case can replace."""

import os
import subprocess

import requests
from support.deployment import Deployment, poll_until


class TlsDeployment(Deployment):
    def __init__(self, **options):
        super().__init__(**options)
        self.ca_file = f"{self.directory}/ca.pem"
        for name in "old", "new":
            self.create_authority(name)
        self.trust_authorities("old")
        self.install_certificate("old")
        for node in self.voters + self.caches:
            node.config["tls"] = {
                "certificate_file": f"{self.directory}/node.pem",
                "private_key_file": f"{self.directory}/node.key",
                "ca_file": self.ca_file,
            }
            node.url = node.url.replace("http:", "https:")

    def create_authority(self, name):
        def run_openssl(text):
            subprocess.run(
                ["openssl", *text.split()], cwd=self.directory, check=True, capture_output=True
            )

        request = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"
        run_openssl(
            f"{request} -subj /CN={name} -keyout {name}-ca.key -out {name}-ca.pem -addext keyUsage=keyCertSign"
        )
        extensions = "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        run_openssl(
            f"{request} -subj /CN=node -keyout {name}.key -out {name}.pem -CA {name}-ca.pem -CAkey {name}-ca.key {extensions}"
        )

    def replace_file(self, name, *source_names):
        with open(f"{self.directory}/next", "w") as file:
            file.writelines(open(f"{self.directory}/{source}").read() for source in source_names)
        os.replace(file.name, f"{self.directory}/{name}")

    def trust_authorities(self, *names):
        self.replace_file("ca.pem", *(f"{name}-ca.pem" for name in names))

    def install_certificate(self, name):
        self.replace_file("node.pem", f"{name}.pem")
        self.replace_file("node.key", f"{name}.key")

    def is_ready(self, node, timeout_s):
        return bool(
            poll_until(
                lambda: (
                    requests.get(
                        f"https://{node.config['metrics_address']}/ready",
                        timeout=2,
                        verify=self.ca_file,
                    ).ok
                ),
                timeout_s,
            )
        )
