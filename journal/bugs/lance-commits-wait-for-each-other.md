# Large Lance transactions waited for the memory of each other's requests

**Found by:** a model reading the fix in `deletes-wait-for-each-other.md`.

**Symptom:** 24 clients each sent `table.commit` 1.6 MB of JSON through an idle node of 128 MiB. All took 11 s, against 1.2 s in all when sent in sequence.

**Cause:** The transport held each message in `large`, where each commit then waited for 16 times its size. Only the timeout of 10 s ended that.

**Fix:** The commit reserves with `reserve_with_message`, as a native write does. The same run then took 1.7 s. Its later reservations, for keys, are
unchanged: with 1 MB of JSON and 100,000 keys each, the commits took 3 s instead of 12 s.

**Test:** The case `lance_commits_wait_for_each_other`.

**Cost:** A refused client sends its message again, also where a wait would have succeeded.
