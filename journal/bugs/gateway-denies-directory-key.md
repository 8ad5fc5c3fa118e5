# pyarrow could not copy a table's directory through the gateway

**Found by:** a model testing the clients.

**Symptom:** `get_file_info` and `copy_files` of the table's location raised `ACCESS_DENIED`.

**Cause:** pyarrow sends HEAD for a directory's key, and lists it only after a 404. The gateway answered 403 for the location
itself and for any key that ends with a slash.

**Fix:** A read of the location, or of a key in it with a trailing slash, gets 404. Writes of them are still denied.

**Test:** The case `pyarrow_cannot_copy_table_directory`.

**Cost:** None.
