# An outage of the catalog ended the leases of live clients

**Found by:** a model reading the code.

**Symptom:** A client renews a lease of 120 s every 20 s. After an outage of over 100 s, the first ticks recovered its length and removed the lease before
any renewal could be decided. A version under `retain_version` expired, and compaction resumed under `pause_compaction`.

**Fix:** A tick that is over 20 s after the previous one starts a grace of 60 s, in which no earlier reader or compaction lease expires. Adding the outage to
each lease would visit every table in one tick, and keep a dead holder's lease no shorter.

**Tests:** The case `retained_version_expires_in_outage`, and `lease_can_be_renewed_after_an_outage_and_expires_otherwise`.

**Cost:** One field of format 6. A dead holder's lease lasts up to 60 s after an outage. A client that is cut off from a working catalog still loses its lease.
