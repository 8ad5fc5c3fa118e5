# A refused `LanceDataset.drop` deleted the tags

**Found by:** a model testing Lance clients.

**Symptom:** The call failed, and the table had lost its tags.

**Cause:** Lance deletes every listed key in bulk, and tags are the one kind that the gateway deletes.

**Fix:** A bulk delete that names both a tag and a manifest is refused whole. Tags at the end of a batch of
1,000 keys with no manifest are still deleted.

**Tests:** `tests/test_stock_writers.py`.

**Cost:** None.
