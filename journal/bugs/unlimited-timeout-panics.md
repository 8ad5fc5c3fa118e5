# `Duration::MAX` made the Rust client panic

Found by a model testing the clients.

## Symptom

Passing it as `read_timeout`, `write_timeout` or the wait of `prefetch` panicked.

## Cause

The deadline overflowed.

## Fix

The client reduces each to one year.

## Tests

`unlimited_timeouts_are_accepted`.

## Cost

None.
