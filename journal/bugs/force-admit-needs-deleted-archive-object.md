# A forced admission needed an archive object that cleanup had deleted

**Found by:** a model testing forced admissions.

**Symptom:** The survivor stopped during the upload of the last archive object. The leader repeats "cannot reconcile the log with the archive", and takes an incarnation each second.

**Cause:** The log had the object's reservation, so it was not behind the archive. It lacked the object's records, and still named blocks that those had expired.

**Fix:** The leader first logs the updates in that object's trailer. It skips each whose result would differ from the archived one, because the log may have some of them.
Restoring from the object was rejected: it loses the commits during its upload. A repeated attempt now keeps its incarnation.

**Test:** The case `force_admit_needs_deleted_archive_object`.

**Cost:** One more read of the archived catalog, only for such a log.
