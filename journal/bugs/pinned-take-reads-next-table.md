# A pinned REST take read another table

Found by a model testing the REST API.

## Symptom

Two takes of one name and version returned rows of different tables, after a rename between them.

## Cause

Only writes checked whether a name had meant another table.

## Fix

`take` and `count_rows` with a `version` make the same check. The routes by which Lance clients open a version
cannot, since those clients send no table id.

## Tests

The case `pinned_take_reads_next_table`.

## Cost

Such a request needs `table_id` if the name was reused or the catalog was restored.
