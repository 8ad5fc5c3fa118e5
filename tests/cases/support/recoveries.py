"""The version numbers that a recovery leaves."""

VERSION_STEP = 10**6


def get_surviving_version(cluster, name="t"):
    """The latest version of table `name`, without the numbers that recoveries have skipped."""
    return cluster.connect().open_table(name).snapshot().version % VERSION_STEP
