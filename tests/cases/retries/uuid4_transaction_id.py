# needs: cluster
"""A write gets a version 4 UUID as its transaction_id. REST answers InvalidInput at once, and
Python should too.
"""

import time

from support.harness import exit_case

import pennon

table = pennon.connect(write_timeout_s=5).create_table("memories", [{"id": 1}], primary_key="id")
start = time.monotonic()
try:
    outcome = table.append([{"id": 2}], transaction_id="c6f7aa70-a96b-4743-b857-938533cf3bcb")
except pennon.PennonError as error:
    outcome = error
print(outcome)
print(
    f"expected InvalidInputError, got {type(outcome).__name__} after {time.monotonic() - start:.1f} s with write_timeout_s=5"
)
exit_case(has_failed=not isinstance(outcome, pennon.InvalidInputError))
