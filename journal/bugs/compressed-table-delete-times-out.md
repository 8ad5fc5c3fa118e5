# A filtered delete of well-compressed text does not finish

**Open** [`compressed_table_delete_never_finishes`]. A model found it. On a busy machine, a delete on 400,000 documents of 24 kB had no result in 330 s.

**Cause.** `plan_step` sizes a step by its files and never splits a fragment, so it exceeds the timeout of a search. A repeat relies on cached
blocks, and `evaluate_uncached_block` keeps nothing.

**Not tried.** A step could be a range of offsets that halves after a timeout, with the results kept for each range.
