# The repeat of an overwrite did not get its first outcome

**Found by:** two models testing the fixes to overwrites.

**Symptom:** Two clients with a write key overwrite a free name at once. The loser got 504 on every repeat, instead of 403.

**Cause:** `may_have_landed` counted the commit to the staged table, although its publication was rejected.

**Fix:** The publication's outcome decides, once there is one.

**Test:** The case `refused_overwrite_stays_unknown`.

**Cost:** None.

## Still open

The repeat of a landed overwrite gets 400 if the name has since got a primary key, and the overwrite's column of that name has no key type
(`repeated_overwrite_is_refused_for_later_key`). The inherited key is checked before the outcome is looked up. There was no time to try a fix.
