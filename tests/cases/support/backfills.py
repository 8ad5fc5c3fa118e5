"""An upsert that omits a column, and is in flight while pylance backfills that column."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import requests
from support.harness import finish, ipc


def create_table(cluster):
    cluster.api.post("t/create", pa.table({"id": [1], "price": [10]}), primary_key="id")


class PendingUpsert:
    """Sends all but the end of its body to the first cache node."""

    def __init__(self, cluster):
        self.api, self.finish_event = cluster.api, threading.Event()
        self.response = ThreadPoolExecutor(1).submit(
            requests.post,
            f"{self.api.urls[0]}/v1/table/t/merge_insert",
            self.generate_chunks(),
            params={
                "on": "id",
                "when_matched_update_all": "true",
                "when_not_matched_insert_all": "true",
            },
            headers={"x-api-key": self.api.api_key},
            timeout=100,
        )

    def generate_chunks(self):
        body = ipc(pa.table({"id": [1], "price": [500]}))
        yield body[:-20]
        self.finish_event.wait(50)
        yield body[-20:]

    def finish_after_backfill(self):
        """Ends the case."""
        self.api.open_lance("t").add_columns({"doubled": "price * 2"})
        self.finish_event.set()
        response, (row,) = self.response.result(), self.api.open_lance("t").to_table().to_pylist()
        assert response.status_code in [200, 409, 503], response.text
        is_right = row["doubled"] == 2 * row["price"]
        finish(is_right, "409, and doubled == 2 * price", (response.text, row))
