# Misleading answers during outages, and bursts of deletions

Found by a model testing the operator's tools. The last row was found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Without the ownership lease a commit got `OutcomeUnknown`, not a refusal (`expired_lease_is_not_a_refusal`) | The node's timeout interrupted its fifth attempt | It starts no attempt unless twice the last one's duration remains |
| A lease on an idle table's head needed the store (`reader_lease_needs_store`) | Its pin came from a delta that only the archive had | The table keeps the pin of the last truncated delta. An older version that nothing names still needs the archive |
| `status` named a deposed leader (`status_reports_deposed_leader`) | Raft remembers the last leader | It must still lead, or answer |
| `status` did not say why a voter waits (`status_omits_waiting_reason`) | The REST reply dropped the reason | It has `waiting_reason` |
| Cleanup sent 32,000 deletions at once into the prefix of commits | 32 concurrent requests of 1,000 keys | 2,000 keys a second. No test shows it, and S3 was not tried |

**Cost.** A field in catalog format 4. A backlog of a million objects now takes over eight minutes to delete.
