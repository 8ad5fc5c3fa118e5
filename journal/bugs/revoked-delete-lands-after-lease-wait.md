# A commit that waited for the ownership lease outlived its key's revocation

Found by a model reading the code.

**How it showed.** A delete landed when the store returned, after its key was revoked (`revoked_delete_lands_after_lease_wait`).

**Cause.** The leader checked the key only after a wait for the archive, and a commit can also wait for the lease, for
an election or in the network.

**Fix.** The sequencer checks the key of every commit, after it has looked for a repeat, and decides no commit while a
revocation is in flight. The two checks after the waits are gone.

**Cost.** One lookup for each commit. A revocation delays commits by one round of the log.
