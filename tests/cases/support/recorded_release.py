"""A deployment of which release 16d2364 runs some steps, recorded in tests/releases/faults/.

If `PENNON_RELEASED_BINARY` names that release's binary, the steps run, and replace their recordings.
"""

import os
import tarfile
from pathlib import Path

from support.deployment import Deployment
from support.harness import BINARY

RELEASED_BINARY = os.environ.get("PENNON_RELEASED_BINARY")
RECORDINGS_DIRECTORY = Path(__file__).parents[2] / "releases/faults"


def remove_owner(member):
    return member.replace(uid=0, gid=0, uname="", gname="", deep=False)


class UpgradedDeployment(Deployment):
    def __enter__(self):
        """Starts no node."""
        return self

    def run_released_step(self, step):
        """Leaves the disks and the bucket as `step` does in that release, with only the store running."""
        path = RECORDINGS_DIRECTORY / f"16d2364-{step.__name__}.tar.xz"
        self.stop(*self.nodes)
        if RELEASED_BINARY:
            self.binary = RELEASED_BINARY
            self.start(self.simulator)
            step()
            self.stop(*self.voters, *self.caches)
            self.stop(self.simulator)
            self.binary = BINARY
            with tarfile.open(path, "w:xz", preset=9) as archive:
                for node in [self.simulator, *self.voters]:
                    directory = Path(node.config["data_dir"])
                    archive.add(directory, directory.name, filter=remove_owner)
        else:
            self.wipe(*self.nodes)
            with tarfile.open(path) as archive:
                archive.extraction_filter = getattr(tarfile, "data_filter", None)
                archive.extractall(self.directory)
        self.start(self.simulator)
