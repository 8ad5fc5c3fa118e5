# Compressed dictionaries took a node far over its memory

**Found.** A model reading the code suspected it, and another reproduced it. A cold get of ten rows, from files whose
dictionaries decode to 400 MiB, took a node of 1 GiB to 3,724 MiB.

**Cause.** Lance compresses a page's dictionary with LZ4 and decodes it whole for any row. The node found decoded sizes by
zstd's magic number, and LZ4 has none.

**Fix.** The file's metadata gives the offset of each such dictionary, whose first four bytes are its decoded size. A read that
would exceed 4 MiB is repeated under a larger reservation. What exceeds the pool counts as tracked memory.

Two other forms stayed within 1 GiB without the fix. Values of 50 MiB with `lance-encoding:compression=lz4` took 641 MiB, since Lance 15
uses zstd for them in its default format. Two values of 15 MiB, repeated 64 times in each file, took 197 MiB.

**Test.** `cases/memory/compressed_dictionary_exceeds_memory.py`: 814 MiB before, and 202 MiB after, on a node of 512 MiB.

**Cost.** A file of 16 KiB to 4 MiB that needs Lance's reader has its footer parsed twice, and loads with dictionaries of over 4 MiB
run with little concurrency. Neither is measured.

One dictionary that was larger than the node had [a later fix](dictionary-larger-than-node.md).
