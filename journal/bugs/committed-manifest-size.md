# A committed manifest changed its size

**Found by:** a model testing Lance clients.

**Symptom:** A handle that had committed by a conditional PUT got "Invalid range" for its own transaction and
indexes.

**Cause:** It reads by the size that it wrote, and the generated manifest was shorter.

**Fix:** The delta records that size, and the gateway pads the manifest to it.

**Tests:** The case `committed_manifest_changes_size`.

**Cost:** One byte in each native delta of catalog format 4.
