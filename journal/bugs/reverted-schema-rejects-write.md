# A reverted schema change rejected a write

**Found by:** a model testing the clients.

**Symptom:** A null column was added and dropped while an update without a base version was in flight. The
update got `Conflict`.

**Cause:** The write failed under the intermediate schema. The node converted it again only if the head's
schema hash differed from that of the first conversion, and the drop had restored that hash.

**Fix:** The node converts the write again if any commit has replaced the table's definition since the
conversion began. That covers every error of the intermediate schema, in the read and in the commit.

**Tests:** The case `reverted_schema_rejects_update`.

**Cost:** One reference count for each write; unmeasured. A write that fails beside a configuration change is
tried once more before it reports its error.
