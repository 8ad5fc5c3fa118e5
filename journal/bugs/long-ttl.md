# A time to live with a cutoff before 1970 expired no row

**Found.** A model testing the time to live found it: with 80 years, rows from 1901 stayed.

**Cause.** The cutoff was unsigned, and the filter became `FALSE`. It also went through SQL text, which has no years before 0.

**Fix.** `Filter::select_expired_rows` builds the comparison from a signed cutoff, in the column's unit.

**Tests.** `cases/retention/long_ttl_expires_no_row.py`, and `time_to_live_of_any_length_selects_the_older_rows`.

**Cost.** None. Such a setting from 2dfe3a81 starts to delete at the upgrade.
