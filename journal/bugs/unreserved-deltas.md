# Exports and checks of repeats loaded large deltas without a reservation

Suspected by a model reading an earlier fix, and reproduced by another.

**Symptom.** With deltas of 29 MB, a node of 256 MiB reached 387 MiB in ten concurrent deregistrations, and 300 MiB in ten
`version/create` requests for an existing version.

**Cause.** An export loaded its delta before it reserved memory. The check for a repeat loaded one for its transaction id.

**Fix.** An export loads a delta of over 1 MiB under the reservation of its manifest. The check asks the catalog for the id alone.
The peaks fell to 120 and 57 MiB.

**Test.** The case `unreserved_deltas_exceed_node`.

**Cost.** Such an export waits in `large` behind bulk loads, so it can get `Overloaded` and be repeated.
