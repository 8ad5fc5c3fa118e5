# A failed pylance create keeps its name

**Found by:** a model testing Lance clients.

**Symptom:** A second create of the name fails, until the declared table is dropped.

**Cause:** pylance declares the name, and sends nothing when its write fails. The server cannot tell a failed writer from a slow one.

**Fix:** A second `declare` gets the table of the first while that has no version. Of two creates that run at once, only one
can commit version 1, and the other's Overwrite is refused. LanceDB's client does the same by itself after a refused `declare`.

A timeout would not help a repeat that comes at once. Letting the second `declare` replace the first would let any repeated job
abort a running create.

**Tests:** The case `failed_create`, and `test_only_one_of_concurrent_lance_creates_lands`.

**Cost:** A plain `declare` no longer excludes another. One with properties does. The name is still listed as declared after a failure.
