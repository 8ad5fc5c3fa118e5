# A list of versions read every key of their commits

Found by a model testing the core.

**How it showed.** After 320 archived appends of 16,000 keys, `list_versions` timed out after 30 s (`version_list_reads_all_keys`).

**Cause.** The leader decoded whole deltas, one span after the other, and each such commit closes a span.

**Fix.** A segment of large deltas is followed by a block with only their versions, ids and times. A list reads all its
spans concurrently, and then all those blocks.

**Cost.** A field of each segment in format 4. Segments of earlier formats are still read whole, 64 MiB at a time.
