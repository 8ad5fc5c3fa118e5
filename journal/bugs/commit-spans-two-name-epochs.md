# A commit that spanned two name epochs returned a deleted file's rows

**Found by:** a model following up the limit of [the name epochs](reused-lance-file-name.md).

**Symptom:** A client staged a commit that reused the name of a deleted file. Cleanup deleted 33,000 other files before
the client created the version. A take then returned the deleted file's row.

**Cause:** The file's id has the epoch of the translation, and the catalog checks the name at the commit. By then it had forgotten the name.

**Fix:** The catalog refuses a new data file whose epoch is neither the current nor the previous one, whatever delayed it. The files
of the head and of a restored version keep their ids.

A deletion file has no id. A client that uploaded other contents under a deleted file's name got the cached offsets, and a take lacked
the wrong row. The node that holds a staged manifest now refuses its commit two epochs after the staging. That does not cover
two epochs that pass during `version/create` or `commit_transaction`, or that the node's feed has not delivered. Neither was reproduced.

**Tests:** The case `reused_generated_name_reads_old_file`, and `new_file_is_refused_two_epochs_after_its_translation`.

**Cost:** Such a commit gets `Expired` even if its names are new. pylance reports that as an unknown result.
