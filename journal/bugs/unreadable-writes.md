# Writes were acknowledged that Lance cannot read back

**Found.** A model testing the clients found it. With `lance-encoding:packed` on a list, rows were
readable only while cached, and a scan returned another column's values.

**Cause.** Lance's writer accepts some schemas that its reader does not. About 70,000 random tables in
formats 2.0 to 2.2, written and read with pylance 15, showed four kinds: a packed list or map; a struct
whose `packed` is true but not spelled `true`; a fixed-size list of structs in format 2.0; and a null
fixed-size list over valid structs with a required field.

**Fix.** `check_storable_field` refuses the first three in every encoder and in a new table. The fourth
cannot arise, because conversion makes the values under a null list null. Then 1,288 random tables were
written through Pennon, and read by `get` and by a scan after a restart: every acknowledged row was
equal. Files that were already written stay unreadable.

A model testing the clients later found a fifth kind: a struct in a packed struct of format 2.0. Then 34 kinds of child
were written under a packed struct in formats 2.0 to 2.2, with plain Lance and through Pennon, and 25 combinations of the two
metadata keys with plain Lance. That showed two more, both in format 2.0: a fixed-size list of booleans as the child, and metadata
on which the encoder and the decoder disagree, such as `lance-encoding:packed=false`. All three are refused.

**Tests.** The cases `packed_list_loses_rows` and `packed_nested_struct_loses_rows`, and `test_stored_rows.py`.

**Cost.** None.
