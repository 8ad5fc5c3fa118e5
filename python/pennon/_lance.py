"""Opens tables with pylance, and commits its transactions. pylance is imported on first use."""

from __future__ import annotations

import http.client
import json
import ssl
import urllib.error
import urllib.parse
import urllib.request
from typing import TYPE_CHECKING

from . import _native
from ._errors import InvalidInputError, build_error
from ._requests import DELIMITER, Credentials
from ._results import TableDescription

if TYPE_CHECKING:
    import lance

_REQUEST_TIMEOUT_S = 120


def open_dataset(
    table: _native.Table, description: TableDescription, credentials: Credentials
) -> lance.LanceDataset:
    import lance
    import lance_namespace

    table.register_external_client()
    properties = {
        "uri": description.url,
        "header.x-api-key": credentials.api_key,
        # pylance sends every request by name, which another table may take at any time.
        "header.x-pennon-table-id": str(description.table_id),
    }
    if credentials.ca_file is not None:
        properties["tls.ssl_ca_cert"] = credentials.ca_file
    try:
        return lance.dataset(
            namespace_client=lance_namespace.connect("rest", properties),
            table_id=description.name.split(DELIMITER),
            version=description.version,
        )
    except lance_namespace.TableNotFoundError as error:
        message = f"table {description.name} was dropped or renamed"
        raise build_error("TableNotFound", message) from error


def commit_transaction(
    table: _native.Table,
    description: TableDescription,
    credentials: Credentials,
    transaction: lance.Transaction,
    transaction_id: str | None,
) -> int:
    """The server rebases appends, deletes and whole-row updates. pylance commits the others."""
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
        return lance.LanceDataset.commit(
            open_dataset(table, description, credentials), transaction
        ).version
    row_transaction = {
        "read_version": transaction.read_version,
        "new_fragments": [fragment.to_json() for fragment in new_fragments],
        "updated_fragments": [fragment.to_json() for fragment in updated_fragments],
        "removed_fragment_ids": removed_ids,
        "is_update": isinstance(operation, lance.LanceOperation.Update),
    }
    transaction_id = transaction_id or table.create_transaction_id()
    return _post_transaction(table, description, credentials, row_transaction, transaction_id)


def _post_transaction(
    table: _native.Table,
    description: TableDescription,
    credentials: Credentials,
    transaction: object,
    transaction_id: str,
) -> int:
    name = urllib.parse.quote(description.name, safe="")
    query = urllib.parse.urlencode(
        {"transaction_id": transaction_id, "table_id": description.table_id}
    )
    url = f"{description.url}/v1/table/{name}/commit_transaction?{query}"
    request = urllib.request.Request(url, json.dumps({"transaction": transaction}).encode())
    request.add_header("content-type", "application/json")
    request.add_unredirected_header("x-api-key", credentials.api_key)
    tls_handler = urllib.request.HTTPSHandler(
        context=ssl.create_default_context(cafile=credentials.ca_file)
    )
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls_handler)
    try:
        try:
            with opener.open(request, timeout=_REQUEST_TIMEOUT_S) as response:
                version = int(json.load(response)["version"])
        except urllib.error.HTTPError as error:
            table.raise_write_error(error.read().decode(errors="replace"), transaction_id)
    except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
        table.raise_write_error(f"{description.url}: {error}", transaction_id)
    table.record_version(version)
    return version
