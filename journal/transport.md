# The binary transport

## Problem

A fetch from RAM is a lookup of a few microseconds and a reply of 43 KB, so the protocol decides the
fetches per CPU-second. The goal was at least 85% of a server that only gathers and sends, with
20,000 mostly idle connections in a process, and with no large reply in front of small ones.

## Design

- One task reads a connection, polls the handler's future and writes. A cache hit spawns nothing and
  wakes nothing.
- Connections share one read buffer for each thread, and the send queue is freed when it is empty.
- A caller writes its own request under the connection's lock. A driver task reads the replies.
- Requests are not interleaved, because Raft and the change feed need them in order. Only replies
  are split into frames, and clients write on a connection of their own.
- Up to four waiting requests are polled directly. `FuturesUnordered` wakes its task again after it
  has polled every future, and half of all fetches wait for a read barrier. This one was reasoned,
  not measured.

`strace -c` on a cache node during 5,000 sequential fetches counted 5,030 `recvfrom`, 5,026 `writev`
and 5,158 `epoll_wait`. 19,000 idle connections added 1.9 KiB each to the node's resident memory.

A read that finds others in flight leaves its write to the driver task, and later reads join it on the
same connection, up to 8. A client with one request in flight still writes it at once.
[fetch-threads.md](fetch-threads.md) has the gain.

## Against HTTP, and the cost of TLS

`cargo run --release -p pennon-proto --example compare_transports`: one server thread, one client
thread, 100 loopback connections, 10 random 4.3 KB rows from 430 MB. CPU microseconds for one
request, the median and range of 9 alternating rounds, on a shared 32-core EPYC VM.

| Protocol | Server | Client |
|---|---|---|
| Bare: fixed sizes, no framing | 20.2 (15.0 to 24.4) | 16.7 (13.8 to 17.9) |
| This transport | 20.9 (15.7 to 22.4) | 19.1 (16.7 to 19.5) |
| This transport over TLS | 31.2 (26.5 to 32.5) | 40.4 (33.7 to 43.7) |
| hyper HTTP/1.1 with no router and the same raw rows | 24.0 (20.3 to 26.0) | 22.6 (20.1 to 23.8) |

A second run, under a load average of 48, gave 25.3, 25.9, 36.3 and 28.7 for the server. So the
transport reaches about 97% of the bare server, and HTTP 84 to 88%. That is less of a gap than
expected. The stronger reasons for the transport are that HTTP/1.1 needs a connection for each
request in flight, and that the REST route also builds Arrow IPC.

TLS adds about 10 µs to the server, half again, and doubles the client. In the profile, `memmove`
took more than AES-GCM in both directions together. Kernel TLS was not tried.

On a whole cluster, at 20,000 pinned fetches a second with no writes, three alternating pairs of
5-second `bench run` without and with `--tls` gave 43.6 and 51.7, 47.9 and 51.1, and 48.9 and 60.6
CPU microseconds a fetch. The machine was loaded, and five of the six runs missed their latency
limits.

## Attempts to go below the bare server

The profile is almost all kernel: the copy into socket buffers, and allocating and zeroing their
pages. Each variant changed the bare server alone. The ratio is the median of 61 paired rounds, on a
loaded machine where the client's CPU time, which most variants do not touch, moved by up to 5%.

| Variant | Server CPU against `writev` |
|---|---|
| `sendmsg`, which skips the file layer | 0.97 |
| Reno instead of the machine's default BBR | 0.96 |
| Copying the rows into one buffer, then `send` | 0.97 |
| Prefetching three cache lines of each row | 0.94 |
| Prefetching every line | 0.93 |
| `vmsplice` and `splice`, with no copy (11 rounds) | 2.4 |

None of the first five is clear of the noise, so none was adopted. Splicing was the wrong guess: from
the profile it should have saved a third. It cost 52 µs against 22, and doubled the client's time
too. The cause was not profiled. It would also have needed cache memory to be unmapped before reuse.

## Writes larger than a request

The first version sent a write as one request of at most 256 MiB, which refused a table of 100,000
vectors and ignored the node's memory budget. Rows over 8 MiB now go in 2 MiB chunks into the same
streaming writer as a REST body. Doing so exposed a bug in both routes: an interrupted body was
`InvalidInput`, which the catalog records as the transaction's final outcome, so the retry could
never land. It is now `Unavailable`.

## Failure detection in the client

A timeout on the request itself cannot tell a paused node from a cache miss, and a write that is
repeated too early uploads twice. So a slow request only triggers a ping, and a node is avoided when
it misses the ping or a connection fails. Hedges and retries after `Overloaded` share a budget of 1
in 20 fetches, so that an overloaded cluster gets little extra load.

Two paths escaped that budget at first: any fetch older than 400 ms was hedged, and a ping queued
behind a backlog marked its node down, which sent fetches to nodes that had to load the table. At
Hubline's rate, a cluster that had fallen behind stayed behind. Now every hedge of a fetch is
budgeted, and any reply counts as the answer to a ping.
