# A higher `default_retention_s` did not reach existing tables

Found by a model testing the clients.

**How it showed.** Versions expired after the earlier value (`default_retention_change_is_ignored`).

**Cause.** The default was copied into each table at its creation.

**Fix.** A table records whether it took the default. Each new leader logs its default, which extends those live and
dropped tables that have less. Following a lower default was rejected: one voter with a wrong setting would expire
versions at its election. The first fix compared each retention with the previous default instead of recording its
origin, and missed tables once the default had been lowered (`raised_retention_skips_older_tables`).

**Cost.** One record and one pass over the tables for each election. A table of format 3 counts as having the default
if its retention was never changed and equals 7 days or a logged default.

A restore imported its tables after the leader had logged the default, so they kept the earlier one until the next
election (`restore_ignores_default_retention`). The end of a restore now applies it again.
