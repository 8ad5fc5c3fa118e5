# Recorded refusals kept names of any length in the voters' memory

**Found by:** a model that followed a lead.

**Symptom:** 8,000 refused requests of a write key, each with a name of 30 KB, grew a voter by 530 MiB.

**Cause:** The outcome of a transaction id kept the whole message, which quotes the name.

**Fix:** It keeps the first and the last 2 KiB. In one run, the same requests grew the voter by 202 MiB.

**Test:** The case `recorded_refusals_quote_long_names`.

**Cost:** A repeat gets the shorter message.

**Not covered:** The log holds each whole request until a snapshot, and only the rate of requests limits the number of outcomes.
