# The copies of a failed deregistration stayed in an idle table

Found by the simulation, in one of 500 seeds of `lifecycle-faults`.

**How it showed.** Two deregistrations failed after each had written the manifest of a tagged version. The copies
that the first had named were never deleted. Nothing was lost.

**Cause.** They were checked again only when that manifest left the export, which takes a later commit.

**Fix.** An export that takes in the manifest of an older version has the files deferred for that version checked again.

**Tests.** `copy_is_deleted_once_the_manifest_of_its_tag_is_rewritten`.

**Cost.** One more check of those files.
