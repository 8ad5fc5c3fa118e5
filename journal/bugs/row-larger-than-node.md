# One row was larger than the node

**Found.** A model reading the code suspected it, and another reproduced it. On a node of 128 MiB, a cold take of a value, list or dictionary
of 150 MiB took 328 to 518 MiB, and a Lance commit with a key of 300 MiB took 668 MiB.

| Cause | Fix |
|---|---|
| A read was repeated under a larger reservation without an upper limit | A read that the whole budget cannot hold is refused before it is decoded. Its extent is split, so the other rows stay readable |
| Only compressed values and the dictionaries of format 2.1 were counted | The requested bytes of the files count too |
| A stopped load kept the bytes that it had read while it queued without a reservation: 255 MiB for a table with a dictionary of 5 MB | It drops them if others are queued, and after its repeat |
| Key runs, the keys of a bulk delete and prefetched rows had no limit | They read as a miss does |
| Nor had the checks of Lance commits and registrations | They refuse what exceeds the node |
| A fetch reserved the mean row size of its file, so a tiny row beside a huge one got `LimitExceeded` | An estimate is capped at the limit |

A request can contain the compressed values of other rows. So a first refusal is checked by a read without gaps, and a size of over 4 MiB counts only before a whole zstd frame.

[Most of these refusals were later removed](refusal-by-estimate.md).

**Tests.** `row_larger_than_node` and `key_larger_than_node` in `cases/outages`. A model testing the dictionaries wrote two more:
`format_2_0_dictionary_is_not_reserved` (at least 1.2 GiB before, 265 MiB after) and `streamed_dictionary_exceeds_memory` (164 to 340 MiB before, 86 MiB after).

**Cost.** Rows that a node answered by exceeding `memory_bytes` are now refused, and so are some that just fitted: a value of 60 MiB took a node of 256 MiB to 255 MiB.
A stopped load may read its first bytes twice. Not measured.

**Open.** `run_length_list_exceeds_node` in `cases/outages`: no stored length gives the decoded size of a list with run-length encoding. The page's
metadata has only the element count of all its rows, which bounds a row only if it is alone in its page. A true bound needs a second parser of Lance's
repetition index, and an error in it would make valid rows unreadable, so it was not built. By reading: a list of many zstd values is refused beyond the
limit, but below it only its largest value is reserved. The checks of commits reserve nothing more below the limit either.
