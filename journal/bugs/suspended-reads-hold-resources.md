# Suspended reads held permits and memory

**Found by:** a model that read every `buffered`, `buffer_unordered` and `FuturesUnordered` of the cache node after the fix of listings in 9e242aa.
Such a stream does not run while its consumer waits, and an ordered one also keeps finished results.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a limit of 2 store reads, as after throttling, a registration failed after 10 s | Reads of later manifests held the permits that the read of a deletion file needed | Each group of manifests is read to its end first | The case `registration_holds_store_permits` |
| A load waited 10 s for memory and failed. Shown only in a unit test | A loaded extent of a file kept its reservation until its reader was polled: in downloads, in the key checks of Lance commits, and behind an earlier extent of the same read | A task copies the requested part as soon as it is loaded | `suspended_read_of_a_file_holds_no_memory_of_loads` |

**Cost:** One more copy of a file's bytes on a miss, and a registration no longer overlaps reads with translation. Neither is measured.

**The others** are collected whole, have a consumer that does not wait, or join loads that run in their own tasks.
A suspended read of a file can still hold two of the disk's 1,024 permits, and a registration's key check can hold store permits while it waits up to 10 s for memory. Both were only read, and left.
