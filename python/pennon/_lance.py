"""Opens tables with pylance, and commits its transactions. pylance is imported on first use."""

from __future__ import annotations

import json
import os
import threading
import urllib.parse
from typing import TYPE_CHECKING

from . import _native
from ._errors import InvalidInputError, build_error
from ._requests import DELIMITER, Credentials
from ._results import TableDescription

if TYPE_CHECKING:
    import lance

_PROXY_VARIABLES = ("HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY")
_LINEAGE_FIELDS = {"created_at_version_meta", "last_updated_at_version_meta"}
_environment_lock = threading.Lock()
os.register_at_fork(
    before=_environment_lock.acquire,
    after_in_parent=_environment_lock.release,
    after_in_child=_environment_lock.release,
)


def _exclude_from_proxy(url: str) -> None:
    """Keeps the API key and the rows from a proxy. pylance has no option that disables one."""
    if not any(os.environ.get(name) or os.environ.get(name.lower()) for name in _PROXY_VARIABLES):
        return
    host = urllib.parse.urlsplit(url).hostname or ""
    with _environment_lock:
        # Libraries differ in which of the two variables they read first.
        for name in ("NO_PROXY", "no_proxy"):
            text = os.environ.get(name) or os.environ.get(name.swapcase(), "")
            hosts = [entry.strip() for entry in text.split(",") if entry.strip()]
            # Python and curl, which prefer the lower case, accept `*` only as the whole value.
            if name.isupper() or hosts != ["*"]:
                hosts.append(host)
            os.environ[name] = ",".join(dict.fromkeys(hosts))


def open_dataset(
    table: _native.Table, description: TableDescription, credentials: Credentials
) -> lance.LanceDataset:
    import lance
    import lance_namespace

    from ._lance_dataset import extend_dataset

    table.register_external_client()
    _exclude_from_proxy(description.url)
    properties = {
        "uri": description.url,
        "header.x-api-key": credentials.api_key,
        # pylance sends every request by name, which another table may take at any time.
        "header.x-pennon-table-id": str(description.table_id),
    }
    if credentials.ca_file is not None:
        properties["tls.ssl_ca_cert"] = credentials.ca_file
    table_path = description.name.split(DELIMITER)

    def open_with_commit_lock() -> lance.LanceDataset:
        headers = {"header.x-pennon-commit-lock": "true"}
        namespace = lance_namespace.connect("rest", {**properties, **headers})
        return lance.dataset(namespace_client=namespace, table_id=table_path)

    try:
        dataset, claim = credentials.lance_session.open_dataset(description, table_path, properties)
        return extend_dataset(dataset, claim, open_with_commit_lock)
    except InvalidInputError:
        raise
    except lance_namespace.TableNotFoundError as error:
        message = f"table {description.name} was dropped or renamed"
        raise build_error("TableNotFound", message) from error
    except (OSError, ValueError, lance_namespace.LanceNamespaceError) as error:
        message = f"pylance cannot open table {description.name}: {error}"
        raise build_error("Unavailable", message, retryable=True) from error


def commit_transaction(
    table: _native.Table,
    description: TableDescription,
    credentials: Credentials,
    transaction: lance.Transaction,
) -> int:
    """Commits, with pylance, an operation that the server does not rebase."""
    import lance
    from lance.commit import CommitConflictError
    from lance_namespace import LanceNamespaceError

    from ._lance_errors import LanceConflictError, LanceOutcomeUnknownError

    dataset = open_dataset(table, description, credentials)
    try:
        return lance.LanceDataset.commit(dataset, transaction).version
    except CommitConflictError as error:
        raise LanceConflictError(str(error), retryable=True) from error
    except (OSError, RuntimeError, LanceNamespaceError) as error:
        # pylance raises the same type for a refusal and for a lost reply.
        message = f"pylance's commit failed; check list_versions() before a retry: {error}"
        raise LanceOutcomeUnknownError(message) from error


def prepare_rebased_commit(
    table: _native.Table, transaction: lance.Transaction, transaction_id: str | None
) -> _native.Call[tuple[int, list[int]]] | None:
    """The server rebases appends, deletes and whole-row updates. Returns None for the others."""
    import lance

    operation = transaction.operation
    new_fragments, updated_fragments, removed_ids = [], [], []
    if isinstance(operation, lance.LanceOperation.Append):
        new_fragments = list(operation.fragments)
    elif isinstance(operation, lance.LanceOperation.Delete):
        updated_fragments = list(operation.updated_fragments)
        removed_ids = list(operation.deleted_fragment_ids)
    elif isinstance(operation, lance.LanceOperation.Update) and not operation.fields_modified:
        new_fragments, updated_fragments = operation.new_fragments, operation.updated_fragments
        removed_ids = operation.removed_fragment_ids
    elif transaction_id is not None:
        raise InvalidInputError(
            f"transaction_id is not supported for {type(operation).__name__}, which pylance commits"
        )
    else:
        return None
    row_transaction = {
        "read_version": transaction.read_version,
        "new_fragments": _encode_fragments(new_fragments, _LINEAGE_FIELDS),
        "updated_fragments": _encode_fragments(
            updated_fragments, {"row_id_meta", *_LINEAGE_FIELDS}
        ),
        "removed_fragment_ids": removed_ids,
        "properties": transaction.transaction_properties or {},
        "is_update": isinstance(operation, lance.LanceOperation.Update),
    }
    text = json.dumps(row_transaction, separators=(",", ":"))
    return table.commit_transaction(text, transaction_id)


def _encode_fragments(
    fragments: list[lance.FragmentMetadata], unused_fields: set[str]
) -> list[dict[str, object]]:
    """The server reads none of `unused_fields`, which can take many bytes for each row."""
    encoded_fragments = []
    for fragment in fragments:
        fields = {name: it for name, it in fragment.to_json().items() if name not in unused_fields}
        if "Inline" in (row_ids := fields.get("row_id_meta") or {}):
            row_ids["Inline"] = min(row_ids["Inline"], _encode_row_id_segment(fragment), key=len)
        encoded_fragments.append(fields)
    return encoded_fragments


def _encode_row_id_segment(fragment: lance.FragmentMetadata) -> list[int]:
    """pylance writes a segment for each run, which triples the size of unordered row ids."""
    from lance.fragment import RowIdSequence

    assert fragment.row_id_meta is not None
    row_ids = RowIdSequence.from_inline_metadata(fragment.row_id_meta).to_pyarrow()
    return list(json.loads(RowIdSequence(row_ids).to_inline_metadata().json())["Inline"])
