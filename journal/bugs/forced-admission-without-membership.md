# `force-admit` reports success although no voter has a membership (open)

**Found by:** a model testing the operator's tools.

**Symptom:** With every voter's snapshot corrupt, the command exits with 0, and the voters keep waiting.

**Cause:** Each voter discards its log too. `Evidence::decide` then waits for a creation before it reads the forced flag, and the request only sets that flag.

**Tried:** Nothing yet. No disk has anything to recover, so the command should fail and name `pennon restore`, which works.

**Test:** The case `force_admit_without_membership`, an expected failure.
