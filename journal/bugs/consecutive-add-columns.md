# The fourth consecutive `add_columns` failed on an idle node

**Found by:** a model testing large Lance transactions.

**Symptom:** After `merge_insert` had updated 1 million of 6 million rows, the fourth `add_columns` on one handle waited for 40 s
and failed with 404 `NoSuchUpload`, at default settings. Nothing was lost. A model testing prepared updates met the first cause too:
the fourth `commit` of 1 million rows got `OutcomeUnknown` after 60 s, and fetches of another table waited for up to 8 s.

**Causes:**

1. Past versions add to the pool `tracked`, whose excess is taken from `large`. One large write may then borrow from the other pools,
   but a reservation that grew in steps, as that of a Lance commit does, counted its own bytes as another holder's.
2. The gateway deleted a multipart manifest before it staged it, so the repeat of a completion after `Overloaded` found nothing.

**Fix:** The rule for borrowing uses the whole size of the reservation. Past versions are still not released for a waiter: every bulk
load that queues would then shorten the history that pinned reads need.

A handle records that the store has completed an upload, and a repeat resumes there, for any kind of file. A manifest stays in the
store until it is staged or finally refused, or for 5 minutes.

**Tests:** The cases `consecutive_add_columns_run_out_of_memory`, `bulk_commit_waits_for_own_reservation` and `multipart_manifest_cannot_retry`, and
`one_large_write_grows_although_tracked_memory_takes_part_of_its_pool`.

**Cost:** One more DELETE for a multipart manifest. If the node stops within those 5 minutes after a failed completion, the
staged manifest stays in `_versions/`, where the cleanup of orphans does not remove it.
