# A delayed attempt of a write uploaded an erased row

Found by a model that tested the system.

**Symptom.** An attempt that its client had repeated elsewhere arrived after a purge, and a new shared object had the row.

**Cause.** A write uploads before the catalog sees its transaction id.

**Fix.** A write whose id precedes the table's upload floor, or the last time that a purge waited for this node, first asks for the id's outcome. If it has one, or has expired, the write uploads nothing.

**Tests.** `delayed_request_uploads_purged_row`.

**Cost.** One atomic load and one metadata lookup for each write, and one catalog query for a write that began before a purge.

**Not covered.** An id whose timestamp is ahead of the purge because of its client's clock.
