# Small requests expanded without limit

**Found.** A model testing the system found it. A prefetch with one fragment id repeated, a take with 60
million column names, one null list of a huge fixed-size type, or string views that share one value,
each exhausted a node's memory or threads.

**Cause.** Each was checked or measured only after the step that expands it.

**Fix.** A plan's fragment ids are made distinct. `request_decoding.rs` limits the integers and lengths
of every native message, which bounds all its lists; a limit on the message's size would refuse fetches
of long keys. A null list is padded after its conversion, and dictionaries and runs are measured in
their own type too. A message with string views is first decoded with binary views, whose lengths are
summed.

**Tests.** `read_request_exhausts_node`, `null_list_append_exhausts_nodes` and `string_views_block_node`
in `cases/outages`.

**Cost.** A batch with string views is decoded twice. Not measured.
