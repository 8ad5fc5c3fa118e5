# A drop by name removed a table that had been renamed

Found by a model testing the clients.

**How it showed.** A rename and a drop of one name both succeeded, and the renamed table was gone
(`drop_by_name_removes_renamed_table`).

**Cause.** The node or the client resolved the name, and the command had only the table id.

**Fix.** The log record has the name too, and the catalog checks it. That covers the REST commands, the native
`drop_table` and `pennon retention`. Clients of release 16d2364 still send only the id.

**Cost.** A field in catalog format 4, and a new client request.
