# Wider lock hashes made a node refuse a bulk write

Found by a model running the programs of earlier faults.

**Symptom.** A node of 256 MiB refused a create of 3,500,000 integer keys, which 16d2364 accepts.

**Cause.** 7d0f266 widened the hash that locks a key from 32 to 48 bits, and the write reserves that memory.

**Fix.** 40 bits. By calculation, a write of 1,000 keys collides with 0.4% of the writes of 4,000,000, not with 61%.

**Test.** The case `lock_hashes_refuse_bulk_write`.

**Cost.** Where memory limits a write of integer keys, the limit is 4% lower than with 32 bits.
