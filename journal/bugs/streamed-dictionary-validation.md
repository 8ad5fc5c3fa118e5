# Streamed dictionaries accepted corruption and refused an old header

**Found.** A model testing [the streaming of dictionaries](dictionary-larger-than-node.md), which caused both. With one flipped bit in an LZ4
dictionary, a take returned shifted bytes where pylance reports a corrupt file. And no take could read a large dictionary that pylance 0.37 wrote.

**Cause.** The stream stopped at the last used entry, so it never checked the block's size or end. It also knew only Lance's current block header.

**Fix.** The node decodes a compressed dictionary to its end. It checks the declared size, the end of the LZ4 block or zstd frame, the header,
the offsets and, for strings, the UTF-8 of every entry. If the partial read fails for any reason but a limit or the store, Lance reads the
dictionary whole, under a reservation. So only Lance declares a file corrupt.

**Options.** Parsing the old header would cover that one layout and no other.

**Tests.** `corrupt_lz4_dictionary_returns_wrong_values` and `corrupt_dictionaries_of_each_compression` in `cases/loss`, and
`old_dictionary_header_is_unreadable` in `cases/promises`.

**Cost.** Each load decodes the whole compressed dictionary, not only its start. Not measured. A dictionary that is corrupt or has the old
header takes its full size in memory, as before the streaming.
