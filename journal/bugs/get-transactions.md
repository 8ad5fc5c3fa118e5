# `get_transactions` fails on a short history (open)

**Found by:** a model testing Lance clients.

**Symptom:** pylance raises "Not found" if a table has fewer consecutive versions than were asked for.

**Cause:** Lance steps back until it gets `DatasetNotFound`, and its handler for managed versions reports a
missing version as `NotFound`.

**Fix:** None. In Lance 15, `DatasetNotFound` arises only once a manifest's location is resolved, so
`version/describe` or a HEAD would have to confirm a version that does not exist. A user's own
`describe_table_version` sends the same request, and would get that wrong answer.

**Tests:** The case `get_transactions_fails_on_short_history`, an expected failure.

**Cost:** None.
