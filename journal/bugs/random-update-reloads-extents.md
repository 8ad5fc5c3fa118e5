# An update in random order loaded each extent many times

**Found.** A model testing the system found it. An update of 40,000 random keys of a 1.7 GB table did
not finish on a 1 GiB node.

**Cause.** The omitted values were fetched slice by slice in the order of the input, and each slice
touched most extents.

**Fix.** If the uncached rows form 256 or more sorted runs, they are fetched in address order into a
spool, from which the slices read. The input is not sorted instead, because the result's row ids are in
its order. In one run the update took 12 s and 2,284 loads, against 15 s and 2,260 with sorted keys.

**Tests.** `cases/cache/random_update_reloads_extents.py`. `test_stored_rows.py` checks the values and
the order.

**Cost.** A read-modify-write of 256 keys or more looks them up twice. Not measured.
