# An export adopted the fence of a failed registration

Found by a model testing late store requests. A repeated `register` crashed and left its fence at the next
version number. The export of that version kept the old rows, with no error.

**Cause.** The export adopted any manifest with its version number.

**Fix.** It compares the manifest's timestamp with the commit's, and replaces another manifest of Pennon's by
a conditional PUT.

**Tests.** `tests/cases/exports/export_adopts_stray_fence.py`.

**Cost.** None in the normal case.
