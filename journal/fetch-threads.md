# Threads, read barriers and overload

## One event loop for each thread

Tokio's shared runtime polls on one thread and wakes others, and a wake-up is expensive in a VM: even
with one wake-up for each request, context switches were 14% of the cache nodes' samples. So each RPC
thread has its own event loop and connections, and commits run on the worker threads. The shared runtime
remains as `rpc_threads = 0`. The two were not compared by measurement.

## Read barriers

With half of the fetches at `latest`, saturated with one request in flight for each agent, the service
gave 13,200 fetches a CPU-second against 28,300 with pins. The catalog alone took 1.0 core for barriers
1 ms apart, about 400 µs for each round.

- The fetches of one thread wait for a barrier as one caller, so it costs one remote wake-up a thread.
  This was already in the figure above.
- A node spaces its barriers in proportion to its fetch rate, up to 3 ms at 10,000 a second. A fixed
  3 ms would slow a client that sends one request at a time. The number of waiters could not be the
  signal, because the first change hides it.

On `miss-storm.toml` the catalog fell from 0.62 to 0.23 cores, with its worker threads also reduced from
4 to 1. Fetch p99 is 5.5 ms.

## Overload

A hit has no queue of its own to bound: requests wait in sockets. A thread queues an empty task at most
every 2 ms, and that task's age is the length of the current pass over the ready connections. Past 50 ms
it refuses the rest of the pass. A refusal still costs a read and a write, so this protects latency more
than throughput. The target of 80% of capacity at twice the load has no valid measurement from RAM. The one
attempt, on a machine whose cores other work had taken, answered 12% of the assumed capacity, and the
generator started its fetches 200 ms late at p99.

## Hubline on one machine

Idle 32-core EPYC VM, commit 5f2e515, 4 cache nodes with `worker_threads = 2` and `rpc_threads = 4`, one
run each. Both fail, with no violation.

| Offered | Result |
|---|---|
| 200,000 fetches/s, no event, 10 s | 159,000 answered. The service took 13.3 cores, the generator 13.1, and the hypervisor stole 3.0 |
| 120,000 fetches/s, the whole workload | p99 by 10 s: 19, 16, 22, 14, 95 and 82 ms. Commit p99 485 ms. The hypervisor stole 1.5 cores |

The loss of the node cost little (p99 23 ms in the recovery window). The last two periods hold its return
and also the first compactions of files that have been in shared objects for 60 s. Their shares were not
separated. At commit 1a55e39, 3 nodes with 3 threads each answered 104,000 of 200,000.
