# The repeat of an overwrite did not get its first outcome

**Found by:** two models testing the fixes to overwrites.

**Symptom:** Two clients with a write key overwrite a free name at once. The loser got 504 on every repeat, instead of 403.

**Cause:** `may_have_landed` counted the commit to the staged table, although its publication was rejected.

**Fix:** The publication's outcome decides, once there is one.

**Test:** The case `refused_overwrite_stays_unknown`.

**Cost:** None.

## A later key

The repeat of a landed overwrite got 400 if the name had since got a primary key, and the overwrite's column of that name had no key type
(`repeated_overwrite_is_refused_for_later_key`). The inherited key was checked before the outcome was looked up. Now only the request itself is
checked that early. The inherited key is applied inside the commit step, whose errors go through the catalog, which returns the first outcome.
