# QueryTable failed on a table with a dictionary column

**Found.** A model testing the clients found it. A search for 100 rows of 768 dimensions got status 500 if the table had a pandas categorical.

**Cause.** The reply is written in batches of 256 KiB, each with its own dictionaries. An IPC file cannot replace a dictionary. The other replies are streams, which can.

**Fix.** A reply with a dictionary at any depth is decoded as one batch. Concatenating the batches could repeat a dictionary's values, which pandas refuses.

**Tests.** `cases/indexes/rest_query_fails_on_dictionary_column.py`.

**Cost.** Such a reply reserves twice its size more while it is encoded.
