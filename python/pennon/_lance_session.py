"""The Lance session and the HTTP clients that the datasets of one connection share.

Lance caches by a table's location, and reuses an S3 client by the namespace's URL and the table's
name. Neither identifies a table, so this module decides what may be shared:

- The session is replaced when a location gets another `pennon_history_id`.
- A handle belongs to one table, name and node, and to one live dataset at a time, because the
  gateway gives the commit lock to a handle. See journal/lance-session.md.
"""

from __future__ import annotations

import os
import ssl
import threading
import uuid
import weakref
from collections import deque
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from ._errors import InvalidInputError
from ._results import TableDescription

if TYPE_CHECKING:
    import lance
    from lance.lance import _Session

_INDEX_CACHE_VARIABLE = "PENNON_INDEX_CACHE_BYTES"
_DEFAULT_INDEX_CACHE_BYTES = 1 << 30
_METADATA_CACHE_BYTES = 128 << 20
_MAX_HANDLE_COUNT = 64
_MAX_LOCATION_COUNT = 65_536
# A forked child has none of the threads that the destructors of its parent's objects need.
_inherited_states: list[_State] = []


class HandleClaim:
    """Reserves a handle while it is referenced."""


@dataclass(eq=False)
class _Handle:
    """A namespace client and an S3 client."""

    scope: tuple[object, ...]
    """The table, its node and name, and the state of the files of trusted authorities."""
    claim: weakref.ref[HandleClaim]
    namespace: Any = None
    session: _Session | None = None
    user_agent: str = ""
    native_dataset: object = None
    """A session references an S3 client only weakly."""


class _State:
    def __init__(self) -> None:
        self.process_id = os.getpid()
        self.lock = threading.Lock()
        self.session: _Session | None = None
        self.history_ids: dict[str, str] = {}
        self.handles: deque[_Handle] = deque(maxlen=_MAX_HANDLE_COUNT)

    def claim_handle(self, scope: tuple[object, ...], claim: HandleClaim) -> _Handle:
        with self.lock:
            idle_handles = (it for it in self.handles if it.scope == scope and it.claim() is None)
            if handle := next(idle_handles, None):
                self.handles.remove(handle)
                handle.claim = weakref.ref(claim)
                return handle
        return _Handle(scope, weakref.ref(claim))

    def select_session(self, location: str, history_id: str) -> _Session:
        from lance.lance import _Session

        with self.lock:
            if (
                self.session is None
                or self.history_ids.setdefault(location, history_id) != history_id
                or len(self.history_ids) > _MAX_LOCATION_COUNT
            ):
                self.session = _Session(_get_index_cache_bytes(), _METADATA_CACHE_BYTES)
                self.history_ids = {location: history_id}
                self.handles.clear()
            return self.session


class SharedSession:
    def __init__(self) -> None:
        self._state = _State()

    def open_dataset(
        self, description: TableDescription, table_path: list[str], properties: dict[str, str]
    ) -> tuple[lance.LanceDataset, HandleClaim]:
        """`properties` are those of the REST namespace, and must depend only on `description`."""
        import lance
        import lance_namespace

        if self._state.process_id != os.getpid():
            _inherited_states.append(self._state)
            self._state = _State()
        state, claim = self._state, HandleClaim()
        # An HTTP client reads its authorities once. The S3 client takes the default ones.
        ca_files = properties.get("tls.ssl_ca_cert"), ssl.get_default_verify_paths().cafile
        table = (description.table_id, description.url, description.name)
        handle = state.claim_handle((*table, *map(_get_file_revision, ca_files)), claim)
        if handle.namespace is None:
            # The segment gives the handle its own S3 client. URL normalization removes it.
            uri = f"{description.url}/{uuid.uuid4().hex}/.."
            handle.namespace = lance_namespace.connect("rest", {**properties, "uri": uri})
        reply = handle.namespace.describe_table(lance_namespace.DescribeTableRequest(id=table_path))
        options = reply.storage_options
        # A node of an earlier release names no history, so each dataset gets a new session.
        history_id = options.get("pennon_history_id", options["user_agent"])
        session = state.select_session(reply.location, history_id)
        if handle.session is not session:
            handle.session, handle.user_agent = session, options["user_agent"]
        dataset = lance.LanceDataset(
            reply.location,
            description.version,
            storage_options={**options, "user_agent": handle.user_agent},
            session=session,
            namespace_client=handle.namespace,
            table_id=table_path,
            namespace_client_managed_versioning=True,
        )
        handle.native_dataset = dataset._ds
        with state.lock:
            if state.session is session:
                state.handles.append(handle)
        return dataset, claim


def _get_file_revision(path: str | None) -> tuple[int, int, int] | None:
    if path is None:
        return None
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_mtime_ns, status.st_size


def _get_index_cache_bytes() -> int:
    text = os.environ.get(_INDEX_CACHE_VARIABLE, str(_DEFAULT_INDEX_CACHE_BYTES))
    if not (text.isascii() and text.isdigit() and int(text) < 2**63):
        raise InvalidInputError(f"{_INDEX_CACHE_VARIABLE} must be a number of bytes, not {text!r}")
    return int(text)
