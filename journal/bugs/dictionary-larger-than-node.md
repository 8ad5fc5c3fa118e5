# One dictionary was larger than the node

**Found.** The model that [counted dictionaries](compressed-dictionary.md) left it open. A cold take of one row, from a file whose
dictionary decodes to 400 MiB, took a node of 256 MiB to 569 MiB.

**Cause.** Lance decodes a page's dictionary whole for any of its rows. Uncompressed dictionaries were not even counted.

**Fix.** The stored and the decompressed size of a dictionary both count. Beyond 1/16 of the budget, Lance reads the rows twice, with
metadata that points each dictionary at a block that the node builds. The first block has a marker for each entry, so the rows show which
entries they use. The node streams the real dictionary, and the second block has those entries. The LZ4 libraries cannot stream one block, so
`lz4_stream.rs` does.

**Options.** A refusal would make the rows unreadable and stop their compaction. Reading only the requested columns would do the same for the dictionary's column.

**Tests.** `dictionary_larger_than_node` in `cases/outages`: 215 MiB after. `large_dictionaries_of_each_encoding`, on a node of 128 MiB: 220 to
803 MiB before, and 72 to 83 MiB after.

**Cost.** Such a load reads the file's metadata and the start of the dictionary twice more. Not measured.

Dictionaries of fixed-size values and those of file format 2.0 are decoded whole, [or refused](row-larger-than-node.md).
