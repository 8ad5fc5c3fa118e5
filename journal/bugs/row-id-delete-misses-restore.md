# A delete by row id landed after a restore, and left its row

Found by a model checking a record of requests.

## Symptom

A row was deleted, and clients repeated `delete(row_ids=[id])` while pylance restored a version that had it. In 14 of
30 rounds a delete got a version above the restore's, in which the row was live.

## Cause

The intent listed only the rows that were live at the node's head. The node checked the others, but only up to that
head, so a restore or an append that landed before the delete went unnoticed.

## Fix

The intent lists the absent row ids, as it lists absent keys, and the node's own check is gone. The leader also rejects
the delete if one of them has since been assigned or, without stable row ids, is a live address. A delete without a base
version is then resolved again.

The first fix read the next row id from the state of the first lookup, after the last one. With a short history that state had
expired, and a delete of a million rows never landed, as a model testing the fix found. The node now reads it before the lookups.

## Tests

The cases `row_id_delete_misses_restore` and `absent_row_id_starves_delete`, and `delete_of_an_absent_row_id_conflicts_with_the_commit_that_makes_it_live`.

## Cost

A new version of the protocol between nodes. An absent row id takes as much of a write's memory as a live one. A
delete of row ids that appends keep assigning can use up its 32 attempts.
