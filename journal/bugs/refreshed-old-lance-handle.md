# A refresh of credentials or a restart hid a gap in a listing

**Found by:** a model reading the fix in `shared-old-lance-handle.md`. Another reproduced it.

**Symptom:** A pylance 14 edit from a version older than the retention reverted a later edit. Between its listing and its
manifest, the credentials were refreshed or the node restarted, and another thread committed with the same handle.

**Cause:** The gateway kept the passed gaps by access key, in memory, and trusted a new record once it had one listing.

**Fix:** The handle's id is in the issued `user_agent`, which a client keeps across a refresh. Only a record that began at
`describe` is trusted. Any other, as after a restart or an eviction or without that header, counts every listing up to its
first one as having passed a gap, and as abridged. A DataReplacement after an abridged listing had the same fault. It is
now refused only if one of its fragments has lost rows since its read version.

Not built: one record for each table, with which any handle's `versions()` would fail the prepared edits of the others.

**Tests:** The case `refreshed_old_lance_handle_reverts_edit`, and
`data_replacement_after_truncated_listing_is_refused_only_if_its_fragment_lost_rows`.

**Cost:** The issued `user_agent` replaces the client's own. The first Lance 14 edit of columns or whole fragments by a
handle that outlived a restart may run twice. Without that header, so may the first after each refresh.
