# Errors after a step from idle to full load

**Found.** The project's run on 32 machines had 129,000 errors in its warm-up ([scale.md](../scale.md)). A model repeated the step on
one machine: `hubline.toml` with 500,000 rows, 4,000 connections, no warm-up and no event, on 8 cache nodes with one RPC thread
each. One run a row, beside other work.

| Step | Errors | Fetch p99 in the first seconds, ms |
|---|---|---|
| 50,000 fetches/s and 1,000 commits/s | None | 140, 28, 7, 16, 8 |
| 80,000 fetches/s and 300 commits/s, with `read.hot_table_share=0.7` | 7,318 `Overloaded`, all in the second second. No timeout | 166, failed, 102, 38, 42, 20, 17, 9 |

At 03fb8ad, with 300,000 rows and at a load average of 70, a step to 20,000 fetches/s and 400 commits/s had no error.

**Cause.** A table starts with two copies, and the planner adds more only once it has seen the load. In the second run the two
replicas answered 39,000 to 45,000 fetches a second until then, and the load was even after about 3 s.

**Fix.** None: that is overload of two nodes, and no collapse. The run on separate machines, where the network limited a node, was not repeated.
