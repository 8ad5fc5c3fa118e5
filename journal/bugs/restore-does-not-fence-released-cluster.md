# A restore did not stop a running cluster of 16d2364

Found by a model testing the operator's tools.

## Symptom

`pennon restore` of a newer build ran beside a cluster of 16d2364. That cluster acknowledged commits until its lease ended,
and the restore lacked 63 of 64. Its voters did not exit, and it answered `latest` from its own state for good.

## Cause

The owner marker was an archive block of the current format. The earlier release refused the version, and took that for
a store error.

## Fix

The marker is always written as version 1. Its value has not changed since version 2, and 1a9bdf7 reads its first field.

## Test

`restore_writes_an_owner_marker_that_every_release_reads`. The tester's program needs a build of 16d2364, so it is not a case.

## Cost

The marker's value cannot change any more.
