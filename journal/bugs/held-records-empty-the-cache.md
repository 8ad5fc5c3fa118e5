# A small reservation emptied the whole RAM tier

**Found by:** a model tracing the misses of `hot-table-writers.toml` on an overloaded machine.

**Symptom:** A node's reservations grew by 300 MB, and its cache fell from 3.2 GB to nothing within two seconds.

**Cause:** A freed range can be reused only once its segment has no earlier reader. When readers held every segment for over 100 ms,
the reclaim thread kept evicting for room that no eviction could give. Its limit of an eighth of the tier counts only the
ranges that were freed first in each segment.

**Fix:** After an eviction that freed mostly such ranges, the thread waits up to 100 ms for the readers. Counting those ranges
against the limit was rejected by reading: a small node could then never shrink past two held segments.

**Test:** `readers_of_all_segments_do_not_make_a_small_reservation_empty_the_cache`. Without the fix, a reservation of 4 MiB evicted all 56 MiB.

**Cost:** A reservation or an insert can wait 200 ms for each held segment whose entries are next to be evicted. Readers that hold
all segments still cost the tier up to 4% a second.
