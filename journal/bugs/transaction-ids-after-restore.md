# A transaction id landed again after a restore

Found by a model testing the operator's tools.

**Symptom.** An archived append that was repeated after the restore duplicated its rows.

**Cause.** The archive holds no outcomes, and the new cluster accepted ids of the last 120 s.

**Fix.** The restore raises the transaction floor to 1 s before its clock, and above the highest id in the
archive's trailer. If that id is ahead of the clock, it waits first, or new writes would be refused.
Importing the ids of archived deltas would miss commands and rejections. An id more than
`transaction_lifetime_s` ahead is not waited for: it is refused as being from the future, and could land
again only once the clock has come near it.

**Tests.** The case `repeat_lands_twice_after_restore`, and `tests/catalog/restore.rs`.

**Cost.** A write that began before the restore gets `OutcomeUnknown`. One field in the trailer.
