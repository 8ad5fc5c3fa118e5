# A small offset of catalog time shortened the repeat window

**Found by:** a model following up a lead on [admitted ids](own-transaction-id-after-clock-jump.md).

**Symptom:** With a lifetime of 30 s and catalog time up to 14 s ahead, the repeat of a REST insert with its own id got `OutcomeUnknown`
after 20 s. It did not land twice.

**Cause:** An id was admitted only from an offset of half the lifetime.

**Fix:** It is admitted from an offset of 1 s. Beyond the limit on admissions, an id with half of its lifetime left goes on without one, as before.

**Tests:** The case `small_clock_offset_shortens_repeats`, and `id_beyond_the_admission_limit_needs_half_of_its_lifetime`.

**Cost:** One more log entry for each such id at those offsets.
