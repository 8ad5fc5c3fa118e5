# A restore straight in the bucket was not reported as a fork

Found by a model testing older pylance releases, and again by one testing the fence's reader flag. pylance 11
restored a version that Pennon had written, and the next export superseded that commit unnoticed.

**Cause.** Pennon recognized its manifests by `writer_version`, which a restore copies.

**Fix.** Pennon's manifests name no transaction file, and a restore always does. The reader flag alone was not
enough: the manifests that a deregistration leaves do not have it.

**Tests.** `tests/cases/recovery/direct_restore_of_registered_version_is_discarded.py`. It replaces a case whose set-up
opened an export with pylance 11. My first replacement never reached the restore; the model that reviewed it wrote this one.

**Cost.** None.
