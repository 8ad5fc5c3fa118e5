# Reads were refused by an overestimate

**Found.** A model testing [the refusal of rows larger than the node](row-larger-than-node.md) found two regressions.
An acknowledged row with a zstd file of 4.8 MB in a value could not be read or updated. A node of 256 MiB refused a Lance delete of 9% of a million rows.

**Cause.** The estimates that size a reservation also decided the refusal.

| Input | Why it was no lower bound | Refusal now |
|---|---|---|
| Lengths before zstd frames | A value can contain frames | None |
| Requested bytes, times 4 | They covered all rows of a take, and the factor is an estimate | The bytes of one row, counted once |
| The sum of stored and decompressed dictionaries | They need not be held together | One stored, decompressed or unpacked dictionary |
| Two marker blocks of the largest streamed dictionary | The row may use another page | The block that Lance requests |
| Dictionary entries times their uses | A dictionary array holds an entry once | None |

**Fix.** `ValueLimit::check_lower_bound` is the only refusal. It applies to a read of one row with requests that span no gaps, beyond `memory_bytes` less 8 MiB.
An estimate only raises a reservation, lowers a row count or splits an extent. The checks of Lance commits and registrations have no limit again.

**Tests.** `rows/stored_zstd_file_makes_row_unreadable` and `lance/scattered_lance_delete_exceeds_value_limit` in `cases`.

**Cost.** `compressed_row_larger_than_node` (355 MiB on a node of 128 MiB) and `key_larger_than_node` (661 MiB) in `cases/outages` were open again,
until the node [located Lance's own frames](compressed-row-larger-than-node.md). A row of over a quarter of the budget can exceed it again.
