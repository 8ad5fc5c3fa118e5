# A restore brought back an unchecked version

**Found by:** a model testing Lance clients.

**Symptom:** Restoring a version from before the registration repeated a primary key, or made a head whose
files cleanup had deleted.

**Cause:** Registration checks only the head, and a restore checked nothing.

**Fix:** A restore of a registered version checks its keys, and the data and index files that the head does
not have.

**Tests:** The cases `restore_of_registered_version_repeats_keys` and
`restore_of_registered_version_lacks_files`.

**Cost:** Such a restore reads the key column and sends a HEAD for each file. Not measured.
