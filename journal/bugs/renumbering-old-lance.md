# A renumbering gave pylance 10 the row id of another row

**Found by:** a model testing Lance clients.

**Symptom:** A session that outlived a cycle of fragment ids returned one row's `_rowid` for another, and a
delete by that id removed the wrong row. pylance 11, 12, 13 and 15 pass.

**Cause:** Its `RowIdSequenceKey` is the fragment id alone, under the dataset's URI.

**Fix:** Once a table with stable row ids may have reused a fragment id, the gateway's manifests have the fragment guard of
`old-lance-ignores-fence.md`. Lance 12 and older cannot decode them, also in an open session. A manifest without fragments has no guard, and a model
testing this fix found that the session could append to one. The server therefore refuses those releases' commits too.

An overwrite by Lance 10 or older also reuses fragment ids, and its own session then returned the ids of the replaced rows. On a table with stable
row ids it is refused (`old_lance_overwrite_confuses_its_session`).

**Failed attempts:** A reader flag that Lance 10 does not know was tried on renumbered versions. It refused new
sessions, which are safe, but `checkout_latest` of an open session accepted the version. It was removed.

Refusing renumbered versions to the `User-Agent` `pylance/10` was built next, and the case still failed. Through a
namespace, pylance 10 and 11 both send `object_store/0.13.2` to the gateway and no such header to the REST API, and
a `user_agent` in the issued options is sent without the release. It was removed too.

A field that only Lance 10 fails to decode, as in `old-lance-ignores-fence.md`, does not exist: the `table.proto` of Lance 11 removes
none. Lance 10 looks up inline and external row ids by the fragment id alone, so no manifest can bypass its cache.

The issued `user_agent` could now show that a handle is older than a renumbering, but not its release, so a refusal would also
stop the long-lived handles of Lance 11 and later. The one S3 storage option that Lance 11 adds, `aws_provider_scheme`, is ignored
beside issued credentials, and its REST client is that of Lance 10. So no request tells the two apart.

**Tests:** The cases `renumbering_confuses_old_lance_session` and `old_lance_session_passes_empty_renumbered_table`.

**Cost:** Lance 11 and 12, and new sessions of older releases, are refused too, although they are safe. By default they
already cannot open a table whose compaction has spilled its lineage.
