# A stopping node answered a fetch with `Internal`

**Found by:** one run of `every_answer_is_right_through_overlapping_faults`, in which a fetch got "the loader of an extent panicked or was stopped".

**Cause:** By reading, a shared load runs on the runtime of its first caller. When a node stops, that runtime can end before those of the other callers. No client repeats a fetch after `Internal`.
The run's earlier output was not kept, so a panic is not ruled out.

**Fix:** A stopped load fails with `Unavailable`. Only a panic is `Internal`, and has its own message.

**Test:** `load_whose_runtime_stops_is_unavailable`.

**Cost:** None.
