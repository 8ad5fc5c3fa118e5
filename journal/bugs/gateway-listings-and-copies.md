# Listings failed, and a copy could not be registered

**Found by:** a model testing Lance clients.

**Symptom:** A listing got 404 while versions expired, and 403 for the location without a slash. Registration
refused a copy of the listed keys. `HeadBucket`, `MaxKeys=0` and a repeated completion differed from S3.

**Cause:** One expired manifest failed its page. The copy's small files have names whose MAC belongs to the
original table.

**Fix:** A page omits an expired version. A name with another MAC is an ordinary object of the table's own
directory, which clients still cannot create. A handle remembers its last 16 completions.

**Tests:** The cases `listing_fails_while_versions_expire`, `gateway_location_prefix` and
`gateway_copy_cannot_be_registered`, and `tests/test_gateway.py`.

**Cost:** None.
