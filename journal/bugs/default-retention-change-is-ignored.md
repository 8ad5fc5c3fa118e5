# A higher `default_retention_s` did not reach existing tables

Found by a model testing the clients.

**How it showed.** Versions expired after the earlier value (`default_retention_change_is_ignored`).

**Cause.** The default was copied into each table at its creation.

**Fix.** Each new leader logs its default. If that is higher than the last, the live tables that have the earlier value,
and whose retention was never changed, are extended. Following a lower default was rejected: one voter with a wrong
setting would expire versions at its election.

**Cost.** One record for each election. A default that is raised in the same restart as the upgrade to format 4 reaches
only new tables, since earlier formats did not record it.
