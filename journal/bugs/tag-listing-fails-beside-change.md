# A listing of tags failed beside a tag's deletion or an overwrite

**Found.** A model testing the REST API found it. `tags/list` got `VersionNotFound` or `Conflict`.

**Cause.** It copies the tags, and then builds each manifest for its size. A version could expire meanwhile, and the route
did not restart on the name's next table.

**Fix.** It restarts as other reads by name do. If a version is gone, it reads that tag again, and omits or follows it.
A model testing the fix found the same in the gateway's listing, which now shares that code.

**Test.** The cases `tag_listing_fails_beside_tag_delete` and `gateway_tag_listing_fails_beside_tag_delete`.

**Cost.** A read barrier for each such tag.
