# A name that was reused under format 1 or 2 escaped the check of REST writes

Found by a model testing the clients.

**How it showed.** By reading: `journal/table-identity.md` says that the migration trusts such names, so row ids of an
earlier table could change the rows of the next.

**Fix.** A catalog that comes from those formats treats every name as reused, as a restored one does
(`name_counts_as_reused_if_its_history_precedes_format_version_3`). Looking for gaps in the table ids was rejected,
because two renames leave none.

**Cost.** On such a cluster every REST write with a base version or row ids needs `table_id`.

A catalog that went from format 2 to 3 under release 16d2364 keeps no sign of that, so the upgrade to format 6 treats every
catalog that began before format 5 in this way. For reads, see [former-heads-after-restore.md](former-heads-after-restore.md).
