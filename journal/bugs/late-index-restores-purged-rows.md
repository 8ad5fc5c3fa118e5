# An index that commits after a purge holds the purged rows

**Symptom.** A model found it. pylance read the rows before a purge, and uploaded and committed its index after it. The head then held the erased text and vector [`late_index_restores_purged_rows`].

**Cause.** A Lance commit was checked only for the files of its fragments.

**Fix.** The node asks the catalog for the version at which the last purge began, and refuses a new segment from an earlier one. That cannot race: the purge commits a version after its start,
and then builds every index again. The same check follows each upload of an index file, with the newest version that the handle has opened, and deletes the file. So a build that fails later leaves nothing.

**Cost.** One query of the leader for each index file and index commit of a Lance client. If the node has restarted since the handle opened its version, or the handle has also opened a newer one, the commit is refused and the files stay until cleanup or the next purge.
