# Caching an upload decoded its dictionary whole

**Found.** A model testing [the streaming of dictionaries](dictionary-larger-than-node.md). pylance wrote a dictionary of 400 MiB through the
gateway, and took a node of 128 MiB to 466 MiB.

**Cause.** The node decodes an uploaded file to cache its rows. That read had no limit on decoded sizes.

**Fix.** It reads the rows as a miss does, with `read_within_memory`.

**Test.** `upload_fill_decodes_whole_dictionary` in `cases/outages`: 80 MiB after.

**Cost.** Not measured.

The read of the key column had [a later fix](row-larger-than-node.md).
