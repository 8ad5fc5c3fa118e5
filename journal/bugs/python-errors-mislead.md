# The Python client raised the wrong errors

Found by a model testing the clients.

## Symptom

Wrong arguments and a conflict in pylance's commit raised other libraries' exceptions. A version 4 UUID as
`transaction_id` was retried until the timeout. A `numpy.datetime64` of days was refused. The last statement
of the documented example failed.

## Cause

The errors of PyO3, pyarrow and pylance passed through. Only REST checked the version of an id. pyarrow does
not convert such scalars. The example lacked the index's parameters.

## Fix

The public methods convert the errors of arguments. pylance's conflict is a `ConflictError`, and its other I/O
errors of a commit are `OutcomeUnknownError`, because their type does not tell a refusal from a lost reply.
Ids are checked, and days are converted as integers.

## Tests

The cases `exceptions_without_kind`, `uuid4_transaction_id`, `numpy_date_refused` and
`test_examples_of_page_run`, and `test_numpy_days_are_stored_exactly_or_refused`.

## Cost

One more Python call in each method. Unmeasured.
