# A dictionary of millions of entries exceeded the node

**Found.** A model testing [the streaming of dictionaries](dictionary-larger-than-node.md). A cold take of one row, from a dictionary of
12 million short strings, took a node of 128 MiB to 432 MiB.

**Cause.** The node holds 11 bytes for each entry in the block of markers, and 4 more in each of the stored offsets and the second block,
whatever the rows use.

**Fix.** A node [refuses the read](row-larger-than-node.md) if that memory exceeds its budget. Lance needs an offset for every entry, so answering
would require decoding the page's indexes without Lance's reader.

**Test.** `dictionary_of_many_entries_exceeds_node` in `cases/outages`. It now accepts the refusal of the small node, and requires the value from a node of 1 GiB.
