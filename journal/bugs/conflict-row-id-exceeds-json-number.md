# JavaScript read another row id from a conflict

Suspected by a model reading the restore, and reproduced by another.

**Symptom.** After restores of a table without stable row ids, a parser of doubles read the `row_id` 31719145229778945 as 31719145229778944.

**Cause.** A row address exceeds 53 bits from fragment 2^21 on, and a restore skips 2^20 to 2^24 fragment ids. No other reply
has a row id in JSON, and requests accept strings.

**Fix.** The conflict also has `row_id_string`. `row_id` stays a number, which is exact for the programs that read it as an integer.

**Test.** The case `conflict_row_id_exceeds_json_number`.

**Cost.** A JavaScript client must read the new field.
