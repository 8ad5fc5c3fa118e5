# A purge left the rows of a rejected create or overwrite

Found by a model that tested the system.

**Symptom.** The row stayed under the location of a staged table until `orphan_age_s`.

**Cause.** A purge considered only the earlier tables that had been published under the name.

**Fix.** From cluster version 7, the commit of a purge drops the name's staged tables that precede its upload floor. The leader then deletes the files of every
dropped table that was never published, since an expired one no longer records its name. A refusal would have lasted a day, with no remedy.

**Tests.** `purge_skips_failed_overwrite`.

**Cost.** A purge waits for a running overwrite as for any write, and one that outlasts that wait fails with `Conflict`.

**Not covered.** A staged table that committed version 1 and was never published loses its files, but its keys in the catalog and the archive, and its cached pages, are not erased.
