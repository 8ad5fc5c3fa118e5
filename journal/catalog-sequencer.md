# The catalog's sequencer and read barrier

## Problem

The leader must check each commit against those in flight, at 40,000 commits a second over 24,000
tables with p99 under 20 ms, and answer the read barriers of 100 cache nodes beside that.

All figures come from `cargo run --release -p pennon-catalog --example catalog_benchmark -- commits`
on a 32-core VM that other builds and benchmarks shared (load average 17 to 60), one run each. Tail
latencies there vary severalfold between identical runs, so only large differences mean anything.

[catalog-threads.md](catalog-threads.md) has the later work on threads, entry spacing and the tail.

## Speculation

1. **A whole speculative copy of the state**, to which the leader applied every record, replaced by a
   clone of the applied state every 2 s. It was the simplest to make correct: commands, floors and
   repeats were all checked by the one `apply` function. But each commit was applied twice, and each
   clone made both copies duplicate every table that they touched next.
2. **The applied history, and a speculative one only for a table with overlapping commits** (chosen).
   A delta can now fail when it is applied, say on a table that was dropped meanwhile. The sequencer
   then drains, and turns the rejections that it based on that delta into `Unavailable`.

At 15,000 commits a second with 3 voters the leader took 141 µs of CPU a commit with option 1 and
154 µs with option 2, which also began to pace entries. I had expected a large gain. The profile shows
why there was none: half of the time is in the kernel, in wake-ups and in one feed reply for each
cache node and entry. Option 2 stays because it takes the second apply out of the serial stage, which
is the limit at 40,000 a second. I did not measure that effect by itself.

Timers around the serial stages at 40,000 a second gave, for each commit: decoding 2 µs, applying
9 µs, the feed 1.7 µs, and resolving 8 µs after 5 µs of waiting for the state's lock. While a snapshot
or the archive shares the state, applying takes 13 to 15 µs, as each table is copied on its next write.
The applier is then 65 to 75% busy, and a small disturbance builds a queue.

Changes aimed at the tail, none of whose gains I could separate from the noise: the archive's
updates are committed 128 tables at a time, the archiver releases each table once it is written, and
the planner and the backlog metrics run on a blocking thread.

| Run | p50 | p99 | Leader |
|---|---|---|---|
| 5 voters, 40,000/s, 30 s, load 33 | 5.7 ms | 98 ms | 3.3 cores, 2.2 GB |
| 3 voters on tmpfs, 40,000/s, 20 s, load 18 | 6.4 ms | 64 ms | 3.4 cores |
| 5 voters, 20,000/s, 140 s, load 58 | 21 ms | 170 ms | 1.4 cores, 3.7 GB |
| One table of 100 fragments, 1,000/s | 2.7 ms | 4.5 ms | 0.99 cores |
| One table of 100,000 fragments, 1,000/s | 2.6 ms | 4.4 ms | 0.99 cores |

The rate is reached for 30 s and the p99 is missed. No run at 40,000 a second has passed 120 s, after
which the applier also truncates one delta for each that it adds. The next step would be to apply
an entry's tables on several threads, and to free truncated deltas outside the applier.

On an otherwise idle machine, with entries 2 ms apart instead of 1, the p99 was 156 ms, and 134 ms
without huge pages. So other load was not the cause. At 20,000 a second it was 39 ms. The five voters share
one disk, and its part was not separated from the applier's.

Two runs collapsed, at a load average over 120, with latencies of 20 to 30 s. My reading is that the
leader's queue filled and the retries of `Overloaded` took what capacity was left. The client now backs
off and keeps at most 1,024 requests in flight. It has not recurred, but neither has that load.

## The feed and the barrier come from the leader

The design lets any replica serve them. Through a follower a barrier takes three round trips and waits
for the commit index to propagate; at the leader it takes two. I did not build the follower's version.
Rounds overlap on both hops, since with one round at a time a read waits for up to two on each.

With 4,000 commits and 100,000 barrier waits a second:

| Cache nodes | Voters | Threads a voter | Barrier p50, p99 | Leader cores |
|---|---|---|---|---|
| 3 | 3 | 8 | 2.6, 5.4 ms | 1.65 |
| 3 | 3 | 2 | 2.5, 8.0 ms | 1.24 |
| 3 | 3 | 1 | 2.6, 5.1 ms | 0.85 |
| 100 | 5 | 8 | 4.2, 7.8 ms | 2.77 |
| 100 | 5 | 2 | 10.2, 49 ms | 1.17 |

Half of a small cluster's cost at 8 threads is threads waking each other.

A subscription's history does not travel in the feed, where a hot table's 120 s of deltas would delay
every barrier of that node. It is a separate request, and the feed only adds what came after it.
