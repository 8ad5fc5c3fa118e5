# One flipped bit in an uploaded file exhausted a node's memory

**Found.** A model testing the system found it. A PUT of 833 bytes with a damaged string offset made the
node allocate until it was killed.

**Cause.** Lance splits a read into parts of 8 MiB, and again of 16 MiB, before anything compares it
with the file's size. The offset made a read of 2^62 bytes.

**Fix.** Both splits are turned off, the second through `LANCE_MAX_IOP_SIZE`, which is the only way to
set it. A range past the end of the file is an error. This covers committed files too.

**Tests.** `cases/memory/corrupt_upload_exhausts_node.py`. A node also answered 15,284 uploads of small files
in formats 2.0 and 2.2 with one random bit flipped. Files are still decoded in the node, so a crafted
size elsewhere, such as that of a compressed block, may still exhaust it.

**Cost.** A page of over 8 MiB is read with one request. Not measured.
