"""The requests about indexes that the synchronous and the asyncio API share."""

import json

from ._results import IndexInfo

IndexOption = str | int | bool | None


def encode_index_request(column: str, index_type: str, options: dict[str, IndexOption]) -> str:
    is_vector_index = str(index_type).upper().startswith("IVF_")
    field = "vector_options" if is_vector_index else "text_options"
    return json.dumps({"column": column, "index_type": index_type, field: options})


def parse_indexes(text: str) -> list[IndexInfo]:
    return [IndexInfo(**fields) for fields in json.loads(text)]
