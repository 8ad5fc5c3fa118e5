# A dictionary of millions of entries exceeds the node (open)

**Found.** A model testing [the streaming of dictionaries](dictionary-larger-than-node.md). A cold take of one row, from a dictionary of
12 million short strings, takes a node of 128 MiB to 432 MiB.

**Cause.** The node holds 11 bytes for each entry in the block of markers, and 4 more in each of the stored offsets and the second block,
whatever the rows use.

**Options.** None was tried. Lance needs an offset for every entry, so a bound requires decoding the page's indexes without Lance's reader.

**Test.** `dictionary_of_many_entries_exceeds_node` in `cases/outages`, an expected failure.
