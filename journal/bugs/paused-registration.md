# A paused registration lost an acknowledged commit

Found by a model testing registration under pauses. A node paused inside `register`. Another registered the
table, took a commit and deregistered it. The first then registered the older state, and a version number was
used twice.

**Cause.** A successful PUT of the fence was taken as proof that no newer version existed, but a
deregistration deletes fences.

**Fix.** The leader already listed the manifests before it logged a registration. It now refuses one if a
later manifest is anything but another registration's fence, or if a table at that location left the catalog
during the listing. A second listing on the cache node was not built: the node can pause after it too.

**Tests.** `tests/cases/exports/paused_registration_loses_commits.py`.

**Cost.** One GET for each manifest after the fence, which is normally none.
