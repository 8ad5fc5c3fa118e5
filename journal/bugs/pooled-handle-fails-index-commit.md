# An earlier upload makes a handle's index commit conflict

**Symptom.** A model found it. After one `table.commit` of a pylance append, every index commit of that connection conflicted with compactions [`pooled_handle_fails_index_commit`].

**Cause.** The gateway recognized an index commit by all uncommitted uploads of the handle, and only a commit through the gateway cleared those.

**Fix.** It looks at the handle's last upload. That also covers a stock dataset whose earlier write has failed.

**Cost.** None.
