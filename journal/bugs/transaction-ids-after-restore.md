# A transaction id landed again after a restore

Found by a model testing the operator's tools.

**Symptom.** An archived append that was repeated after the restore duplicated its rows.

**Cause.** The archive holds no outcomes, and the new cluster accepted ids of the last 120 s.

**Fix.** The restore raises the transaction floor to 1 s before its clock, and above the highest id in the
archive's trailer. If that id is ahead of the clock, it waits first, or new writes would be refused.
Importing the ids of archived deltas would miss commands and rejections.

The first fix skipped ids more than `transaction_lifetime_s` ahead, which the wrong clocks of an earlier cluster
produce. Those could land again once the clock had come near them. The restore now steps catalog time to the archive's.

**Tests.** The case `repeat_lands_twice_after_restore`, and `tests/catalog/restore.rs`.

**Cost.** A write that began before the restore gets `OutcomeUnknown`. One field in the trailer. A restore
inherits the offset of a catalog time that was over 120 s ahead, and then a client must take its ids from the cluster.
