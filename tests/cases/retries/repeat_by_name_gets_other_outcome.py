"""Three REST requests by name are repeated with their transaction ids, sequentially and with no fault,
after the name has passed to another table. No repeat gets the first outcome. Nothing lands twice.

1. create?mode=exist_ok found table A. Its repeat returns 200 with the id and location of table B.
2. An insert got DuplicateKey. After a rename and a create, its repeat gets InvalidInput ("already used").
3. An insert with base_version got TableNotFound. Its repeat gets InvalidInput ("needs table_id").

Promise: W11. writes.md also allows OutcomeUnknown after a rename.

Causes: 1. api/rest/rows.rs, create_table, resolves the name again after the recorded AlreadyExists.
2. write_target.rs, find_landed_table, returns None in the arm (Err(_), Some(_), Ok(_)).
3. api/repeats.rs, record_refusal, discards the earlier outcome that the catalog returns, and find_commit
   skips outcomes under UNRESOLVED_TABLE_ID.

--control leaves the names unchanged between the attempts.
"""

import pyarrow as pa
import requests
from support.harness import IS_CONTROL, finish
from support.network import RestError, start_cluster

ROWS = pa.table({"id": [0]})


def create_table(name):
    api.post(f"{name}/create", ROWS, mode="overwrite", primary_key="id")


def replace_table(name):
    api.post(f"{name}/rename", {"new_table_name": f"old_{name}"})
    create_table(name)


def send_twice(route, change_name, **query):
    response = requests.post(f"{api.urls[0]}/v1/transaction-id", headers={"x-api-key": api.api_key})

    def send_request():
        try:
            reply = api.send(route, ROWS, transaction_id=response.json()["transaction_id"], **query)
            return f"table {reply.headers['x-pennon-table-id']}"
        except RestError as error:
            return error.kind

    first_outcome = send_request()
    if not IS_CONTROL:
        change_name(route.split("/")[0])
    return first_outcome, send_request()


with start_cluster() as cluster:
    api = cluster.api
    for name in "abc":
        create_table(name)
    api.post("c/drop")
    outcomes = [
        send_twice("a/create", create_table, mode="exist_ok"),
        send_twice("b/insert", replace_table),
        send_twice("c/insert", create_table, base_version=1),
    ]
is_right = all(repeat in (first, "OutcomeUnknown") for first, repeat in outcomes)
finish(is_right, "each repeat gets the first outcome or OutcomeUnknown", outcomes)
