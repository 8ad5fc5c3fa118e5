# A write with a null packed struct was refused

**Found by:** a model testing the file formats.

**Symptom:** A write with both a null and a value in a packed struct with a string or a fixed-size list got "cannot encode the rows".

**Cause:** Conversion makes the children of a null struct null, and Lance cannot encode a null child of a packed struct.

**Fix:** The encoder marks those children as valid. A null child of a valid struct is still refused, as in plain Lance.

**Test:** The case `null_packed_struct_blocks_writes`.

**Cost:** Such columns are validated once more. Not measured.
