# A forced admission restored the recorded archive object, not the newest

Found by a model testing [an earlier fix](forced-admission-hides-archive.md).

**Symptom.** If 16d2364 had started the interrupted restore, the forced cluster served and archived an empty catalog. If
the operator had removed a corrupt newest object before the restore, the recovery never ended.

**Cause.** The recovery imported `earlier_object_id`, which was unset in the first case and named the removed object in
the second.

**Fix.** It lists the archive with `find_earlier_object_id`, as a repeated restore does.

**Test.** The cases `force_admit_waits_for_removed_archive_object` and `force_admit_hides_archive_after_upgrade`. The
latter starts from a recording of 16d2364.

**Cost.** One more listing in this recovery.
