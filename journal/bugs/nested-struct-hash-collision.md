# A null struct had the digest of a valid one

Found by an unseeded property test in a model's run of CI. With `a: struct<b: struct<b: int64>>`, the rows `null` and
`{b: {b: null}}` had one hash. A write of one under the transaction id of the other was acknowledged as a repeat, and never landed.

**Cause.** A field's name entered the hash by XOR, so equal names at two levels cancelled out, and the order of the levels did not count.

**Fix.** Each valid struct continues a second hash, with the first hash so far and its number of fields. It is stored
in the 32 bits of the digest that writes left unknown. A node of `2dfe3a81` leaves them unknown, which matches any value.

| Option | Why not |
|---|---|
| Change the one hash | During a rolling upgrade, a repeat through the other release would be refused although its write had landed |
| Change it at the cluster version | The same for a repeat across `upgrade finalize` |
| A second pass over the columns that contain a struct | Built first. A model's test showed that it refused a repeat whose null struct had Arrow's null type |

**Tests.** `hash_covers_the_nesting_of_structs`, `test_transaction_id_is_bound_to_the_nulls_of_nested_structs`, and
`low_half_of_the_hash_is_that_of_format_version_6`, whose numbers the released code computed.

**Cost.** One more hash of 8 bytes for each struct. Other writes and the formats are unchanged.

After the fix, each of the 36 property tests passed 100,000 unseeded cases. Only then did `.ci/run` get a fixed seed.
