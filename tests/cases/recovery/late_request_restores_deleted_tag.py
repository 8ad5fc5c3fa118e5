"""A final deletion creates a registered tag from its backup. The store delays the first such request, a
repeat succeeds, and Lance deletes the tag. The delayed request then creates it again. With --control
that request never arrives.
"""

import copy

from support.harness import IS_CONTROL, finish
from support.registered_tags import (
    drop_and_list_tags,
    fail_deregistration,
    refuse_requests,
    start_proxied_cluster,
)


def delay_first_creation(handler):
    is_creation = "tags/deleted.json" in handler.path and "if-none-match" in handler.headers
    if is_delayed := is_creation and not delayed_handlers:
        delayed_handlers.append(copy.copy(handler))
    return is_delayed


with start_proxied_cluster() as (cluster, proxy):
    tags, delayed_handlers = fail_deregistration(cluster, proxy), []
    refuse_requests(proxy, delay_first_creation)
    drop_and_list_tags(cluster, tags)
    tags.delete("deleted")
    [handler] = delayed_handlers
    if not IS_CONTROL:
        handler.call_store()
    actual = list(tags.list())
    finish(actual == ["moved"], ["moved"], actual)
