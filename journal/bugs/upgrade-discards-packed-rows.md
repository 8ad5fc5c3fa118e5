# The upgrade's steps discarded the only readable copy of packed rows

**Found.** A model testing the operator's tools found it. Rows of a [packed list](unreadable-writes.md) that
16d2364 returned from its disk tier were unreadable after the upgrade.

**Cause.** The changelog said to copy such tables only after the stop, which discards the disk tier.

**Fix.** The copy is now a step before the stop. The same model found two incomplete repairs, which are
corrected: [JSON infinities](json-infinity.md) must be read with a fetch, since a scan prints null, and
registering a directory recovers only its last export.

**Tests.** None, as only the instructions changed. An operator who skips the step still loses those rows.

**Cost.** One more step.
