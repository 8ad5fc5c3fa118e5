"""Detects that a reader may be readable only on the thread of the event loop.

By default `sqlite3` refuses calls from another thread. That error ends the generator behind a
reader, so it cannot be handled afterwards, and a reader does not expose its source.
"""

from __future__ import annotations

import asyncio
import gc
import sys
from typing import Any


async def has_thread_bound_connection() -> bool:
    """Whether an open `sqlite3` connection accepts calls from this thread and from no other."""
    module: Any = sys.modules.get("_sqlite3")
    base_type = getattr(module, "Connection", None)
    if base_type is None:
        return False

    def is_usable(connection: Any) -> bool:
        try:
            base_type.cursor(connection).close()
        except module.ProgrammingError:
            return False
        return True

    connection_types = [base_type]
    for connection_type in connection_types:
        connection_types.extend(connection_type.__subclasses__())
    referrers = gc.get_referrers(*connection_types)
    connections = [it for it in referrers if issubclass(type(it), base_type) and is_usable(it)]
    return bool(connections) and not await asyncio.to_thread(all, map(is_usable, connections))
