# A refused `LanceDataset.drop` deleted the tags

**Found by:** a model testing Lance clients.

**Symptom:** The call failed, and the table had lost its tags.

**Cause:** Lance deletes every listed key in bulk, and tags are the one kind that the gateway deletes.

**Fix:** A bulk delete that names a tag and any other key is refused whole. A first fix looked only for
manifests, and missed tags in a batch of deletion files. A table with 1,000 tags can still fill a batch with
tags alone.

**Tests:** `tests/test_stock_writers.py`, and the case `refused_drop_deletes_some_tags`.

**Cost:** None.
