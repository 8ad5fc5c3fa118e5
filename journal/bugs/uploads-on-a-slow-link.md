# Concurrent uploads timed out on a slow link

Found by a model testing the operator's tools.

**Symptom.** A 200 MB append never landed over a link of 5 MB/s.

**Cause.** Each PUT had to reach 1 MB/s by itself, while 16 shared the link.

**Fix.** The time of a large body runs at its share of the link. The HTTP client reports no progress of an upload,
and socket buffers would hide it. That alone failed, because hedges doubled the bytes and the client
timed out. A PUT over 4 MiB is now hedged only once it is the only large one in flight.

**Tests.** The case `slow_store_link_fails_upload`.

**Cost.** If the store silently drops all requests, concurrent large ones fail up to 16 times later.
