"""How a case reports its result to tests/test_cases.py."""

# A traceback exits with 1, and means that the set-up failed.
FAILURE_EXIT_STATUS = 3
