# A missing deletion file cost a scan of the history

**Found by:** a model testing Lance clients.

**Symptom:** A GET of a generated deletion file that no retained version has loaded the state of every later
Lance commit.

**Cause:** A restore can bring the file back, and nothing said which versions are restores.

**Fix:** A table's history records its last 256 such restores. Only versions from before that record are
scanned.

**Tests:** The case `missing_deletion_file_scans_history`.

**Cost:** A field in catalog format 4. Versions from before the upgrade or a `pennon restore` are scanned
until they expire.
