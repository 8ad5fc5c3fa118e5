# A failed pylance create keeps its name (open)

**Found by:** a model testing Lance clients.

**Symptom:** A second create of the name fails, until the declared table is dropped.

**Cause:** pylance declares the name, and sends nothing when its write fails.

**Fix:** None was built. The server cannot tell a failed writer from a slow one, and accepting a second
`declare` would end its meaning as a reservation. A timeout would not help the repeat of the case, which comes at
once, and pylance's `declare` is the same request as that of a program that reserves a name.

Letting a second `declare` replace the first would let any repeated job abort a running create, which sends no
request until its first file is full.

**Tests:** The case `failed_create`, an expected failure.

**Cost:** None.
