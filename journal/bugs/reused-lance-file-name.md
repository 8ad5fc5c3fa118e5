# A reused Lance file name was served from old pages

**Found.** A model testing the system found it. A job committed other rows under a name that Lance had
generated and cleanup had deleted 20 minutes earlier. Scans returned the old rows.

**Cause.** Caches identify a client's file by its name, and the catalog remembered no deleted name of
Lance's form.

**Fix.** Each table remembers the last 16,384 to 32,768 of them, and refuses a commit that reuses one.
An older name is still undetected if its pages have stayed cached. Two complete fixes were designed and
not built. An ETag in every key needs a HEAD for each file every few minutes, which also fails cached
scans in a store outage. A tombstone in the store costs two requests and one permanent object for each
file of every Lance client.

**Tests.** `recent_names_in_the_form_of_lance_are_refused_and_limit_no_new_name` in `pennon-catalog`.
The case `reused_generated_name_reads_old_file` is an expected failure.

**Cost.** Up to 32,768 hashes for each table in the catalog's state, a field of format 4.
