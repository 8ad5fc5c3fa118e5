# A session read was older than a reply

Found by a model testing the clients.

## Symptom

With session consistency, a `get` missed the row that `DuplicateKey` had just reported. The version of a tag
was not recorded either.

## Cause

The client recorded a version only from reads, commits and conflicts.

## Fix

After any rejection that names no version, the table's next latest read is linearizable. Adding a version to
`DuplicateKey` alone would miss rejections that show a new schema. Tags and reader leases that the client
sets, and tags that a reply lists, are recorded.

## Tests

The case `session_read_misses_duplicate_key`, and
`session_read_is_not_older_than_a_tag_that_the_client_has_set_or_seen`.

## Cost

One read barrier after such a rejection.
