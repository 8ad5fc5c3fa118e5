"""Interrupting `pennon restore` between its takeover of the bucket and its first import."""

from support.deployment import create_s3_client, poll_until


def interrupt_restore_after_takeover(cluster):
    """Starts a restore, and kills it and every voter once it has replaced `_pennon/owner`."""
    store = create_s3_client(cluster.store)

    def read_owner_marker():
        return store.get_object(Bucket=cluster.store["bucket"], Key="_pennon/owner")["Body"].read()

    previous_marker = read_owner_marker()
    with cluster.start_command("restore") as restore:
        is_replaced = poll_until(lambda: read_owner_marker() != previous_marker)
        restore.kill()
    assert is_replaced, "the restore did not replace _pennon/owner"
    cluster.stop(*cluster.voters)
