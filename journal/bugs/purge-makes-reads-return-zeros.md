# A purge made reads return zeros

Found by a model that tested the system.

**Symptom.** A pinned scan through the gateway, or a `take` on a cut-off node, returned the right keys with vectors of only zeros.

**Cause.** A purge zeroes files in shared objects in place. Readers with a cached footer decoded whatever the range held. By reading, a lagging replica could
also have copied such cached rows into the pages of the purge's merge, and so served them at `latest`. A merge cannot commit them: the purge has replaced its inputs.

**Fix.** Every read of a data file goes through `Store::get_file_range`. A purge zeroes a whole file in one PUT, and a GET sees one state of an object, so
a range with any other byte is genuine. For a range of only zeros, a second GET reads the file's magic, and the two ETags must be equal: a late PUT can restore an object.
An erased file is `NotFound`, which a fetch, a search or a prefetch turns into `VersionNotFound`. An extent of only zeros from a peer is read again from the store, since that peer may run 2dfe3a81.
Archive blocks have checksums, and an erased one is now `Unavailable`, so the query is repeated on the new archive. A node whose disk 2dfe3a81 wrote drops all pages of the purged tables at its start.

| Rejected | Reason |
|---|---|
| Reading each shared file whole | Up to 1 MiB for a row of 4 KiB |
| A checksum in `DataFile` | Earlier files have none, and a range cannot be checked against it |
| A read barrier after the read | A cut-off node could serve no miss |

**Tests.** `gateway_serves_zeros_after_purge`, `take_returns_zeros_after_purge` and `zeros_are_returned_only_from_a_file_that_is_not_erased`. No test has a disk on which 2dfe3a81 stored zeros.

**Cost.** A miss scans its bytes up to the first that is not zero. A range of only zeros takes a second GET. Purged tables are cold once on each node at the upgrade.
While a node of 2dfe3a81 runs, it can still return zeros, also as rows to its peers.
