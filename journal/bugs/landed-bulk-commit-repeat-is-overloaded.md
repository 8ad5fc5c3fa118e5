# The repeat of a landed bulk commit got `Overloaded`

Found by a model reading the code.

**How it showed.** During an archive stall, a repeat waited 20 s and got 429 (`landed_bulk_commit_repeat_is_overloaded`).

**Cause.** The leader throttled a request before it looked up the transaction id.

**Fix.** It decodes only the id, and looks for an outcome before and after the wait. Repeats have their own 96 MiB,
which no archive has to release.

**Cost.** That memory, while repeats are decoded.
