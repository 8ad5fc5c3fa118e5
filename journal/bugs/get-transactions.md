# `get_transactions` fails on a short history (open)

**Found by:** a model testing Lance clients.

**Symptom:** pylance raises "Not found" if a table has fewer consecutive versions than were asked for.

**Cause:** Lance steps back until it gets `DatasetNotFound`, and its handler for managed versions reports a
missing version as `NotFound`.

**Fix:** None. By Lance's source, every true answer of the server gives `NotFound`. The other error would need
`version/describe` to confirm a version that does not exist. That was not built.

**Tests:** The case `get_transactions_fails_on_short_history`, an expected failure.

**Cost:** None.
