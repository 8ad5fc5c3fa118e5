# `force-admit` reports success although no voter has a membership

**Found by:** a model testing the operator's tools.

**Symptom:** With every voter's snapshot corrupt, the command exits with 0, and the voters keep waiting.

**Cause:** Each voter discards its log too. `Evidence::decide` then waits for a creation before it reads the forced flag, and the request only sets that flag.

**Fix:** After each probe, a waiting voter evaluates the restart rule as if it were forced. If it would still wait, the command fails with the reason, and names `pennon restore`.

**Test:** The case `force_admit_without_membership`.

**Cost:** An empty voter can no longer be forced before a voter with a log has answered it. A command that precedes a voter's first probe is still accepted.
