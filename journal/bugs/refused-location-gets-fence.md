# A refused location got a version

**Found by:** a model testing names.

**Symptom:** Registering a location with `%` was refused, and left an empty version in the directory.

**Cause:** New names and locations were checked only with the command, which follows the fence.

**Fix:** The node checks both first.

**Tests:** `test_location_that_a_uri_would_change_is_refused`.

**Cost:** None.
