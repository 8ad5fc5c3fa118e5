# A table could not be registered again after cleanup

**Found by:** a model testing registration and the loss of a cluster.

**Symptom:** The call got `InvalidInput` for a deletion file of an expired version, although the newest was complete.

**Cause:** Cleanup deletes the files of versions from before a registration, and keeps their manifests and tag files.
The next registration failed on any version that it could not translate.

**Fix:** An older version that fails and lacks a file is left out, and so are its tags and those of an older version
with no manifest. The catalog records such a tag as one of the bucket, so it is no fork, and a deregistration deletes it.

**Tests:** The case `cleaned_table_cannot_be_registered`.

**Cost:** A registration holds the directory's file names in memory while it reads the history.
