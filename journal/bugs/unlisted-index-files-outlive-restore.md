# An index without listed files outlived a restore

**Found by:** a model reading the code.

**Symptom:** pylance 1 built an index at a version that a restore lost. Its commit landed after an update, and filters missed the updated row.

**Cause:** Only the files that an index lists were compared with the restore marker.

**Fix:** The server lists the directory of a new index that lists no files, and compares those objects.

**Tests:** The case `unlisted_index_files_outlive_restore`.

**Cost:** One listing for each such index, in a bucket that has been restored.
