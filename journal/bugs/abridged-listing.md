# An abridged listing hid conflicts and versions

**Found by:** a model testing Lance clients.

**Symptom:** With pylance 14, a delete from a handle over 256 versions behind was acknowledged and left its
row, and an update revived a deleted row. With pylance 15, `versions(limit=5)` had gaps, a delete conflicted
after a read of an old version, a slow delete never landed, and a handle with refreshed credentials read every
manifest.

**Cause:** The listing omitted nearly all native writes after the version that the gateway guessed for the
handle, and relied on the client to treat the gap as a conflict.

**Fix:** The newest 256 versions are always listed, so a wrong guess harms no recent handle, and an unknown
version no longer prevents abridgement. Omission starts only once the handle reads manifests between pages,
which a commit does and `versions()` does not. The listing keeps the newest write to each live fragment, after
which Lance compares the edit with the current deletions. Without any state of the handle, the translation
refuses an edit of a fragment that is gone, and a deletion file whose own `read_version` precedes the
fragment's last deletion. That also covers versions that have expired. A DataReplacement depends on every
upsert, so it is refused after an abridged listing. An edit gets a complete listing if that is shorter than
its work was, or on its second attempt.

Rejected: the transaction's `read_version`, which Lance overwrites; refusing every edit after an abridged
listing, which Lance 14 would never redo and which a lost handle would forget.

**Tests:** The cases `truncated_listing_loses_delete`, `limited_listing_omits_versions`,
`old_version_read_rejects_delete`, `slow_edit_starves_beside_appends` and
`credential_refresh_disables_truncation`, and `tests/test_stale_lance_handles.py`.

**Cost:** An append that was 4,000 versions behind took 512 requests and 0.4 s, under the commit lock. An edit
that is over 8,192 versions behind on every attempt still fails. The `mixed` benchmark was not repeated.
