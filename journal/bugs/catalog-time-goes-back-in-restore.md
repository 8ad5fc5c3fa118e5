# Catalog time could go back across a restore

Found by a model reading the code, as a retention with a `min_horizon_ms` in the future.

**Cause.** A restore waited for the last transaction id, but only until 120 s before the archive's own time. A retention
that a new default had extended in that interval, which takes no transaction id, then had times in the future. So had
any change of a retention in an archive of format 3, which holds no id.

**Fix.** The restore waits for the archive's time, or steps to it.

**Test.** `catalog_time_does_not_go_back_across_a_restore`. It shows the step back; no early expiry was reproduced.

**Cost.** A restore on clocks that are behind waits up to 120 s also if the earlier cluster was idle.
