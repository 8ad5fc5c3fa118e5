# One Lance scan evicted the working set

**Found.** A model testing the cache found it. After a scan of 2.5 times the cache, another table's hot
rows came from the store.

**Cause.** The pieces of a large GET, and the reads of footers and narrow columns, were cached as
ordinary reads. The rest of the same scan then counted as their hits.

**Fix.** The size of the whole request selects the admission of every piece. That alone changed nothing,
because half of the extents of 4 MB files came from small reads. So the large reads of a data file also
count as no hit.

**Tests.** `cases/lance/lance_scan_evicts_working_set.py`.

**Cost.** A table that is only scanned no longer earns a place in a full cache, and scans read the disk
at background priority. Not measured. Several small reads of one extent still promote it.
