# A read key's refusal became the outcome of a transaction id

**Found by:** a model testing the fix of [early errors](early-error-denies-rest-repeat.md).

**Symptom:** A read key made another namespace's write fail by sending its id, and 2,000 refused drops grew a voter by 119 MiB.
An insert also landed after its repeat had got a definite 403.

**Cause:** To make an early error definite, a node recorded it for any key. Where it did not, it took the absence of a commit as a rejection.

**Fix:** Early errors are not recorded, nor is any command that a node refuses to a key without a write grant. With the caller's id they
are definite [if the id has not landed](permanent-refusal-stays-unknown.md).

**Test:** The cases `read_key_rejects_other_tenants_write` and `refused_commands_fill_catalog`.

**Cost:** An attempt with another key [can still land after such a refusal](write-lands-after-early-refusal.md), as that insert did.

**Leases:** A read key could still use up an id with a reader lease (`read_key_lease_takes_transaction_id`). From cluster version 7 on, a node replaces the id of such a key's
command with a keyed hash of it, which keeps the timestamp. The lookups of its outcome do the same. A repeat across the finalization can take a second lease, which expires.
While catalog time is ahead of the clocks, the catalog still admits the original id, which starts its lifetime and decides no outcome.
