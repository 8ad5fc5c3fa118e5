# `to_lance()` failed after a rotation

**Found by:** a model testing the operator's tools.

**Symptom:** After a change of `file_name_secret`, reopened datasets had the old file names. After a change of the certificate authority, each pooled handle failed once.

**Cause:** The history id, which selects the Lance session, did not depend on the secret. A pooled handle's HTTP clients read their authorities once.

**Fix:** The history id includes a keyed hash of a constant. A handle is reused only while the inode, time and size of `ca_file` and of the default file of authorities are unchanged.
A retry with a new handle was rejected: the old one can open a dataset over a live connection, and fail later.
A model then found that the `stat` failed after a change of directory or the removal of the file. `connect` now makes `ca_file` absolute, and a missing file is one more revision.

**Tests:** The cases `file_name_secret_change_breaks_to_lance`, `authority_rotation_breaks_to_lance` and `relative_ca_file_breaks_to_lance`.

**Cost:** Up to three `stat` calls for each `to_lance()`.
During an upgrade, nodes of 2dfe3a81 report another history id, so a client that moves between the releases replaces its session and loses its cached indexes.
