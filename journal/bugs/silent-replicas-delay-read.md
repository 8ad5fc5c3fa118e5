# Two silent replicas delayed a read by 3 s

Found by a model testing partitions between cache nodes.

**How it showed.** A node that was cut off from both replicas of a table answered its first read after 3.0 s. The bound is 2 s.

**Cause.** It probed the second replica only once its request to the first had timed out.

**Fix.** A forwarded fetch that is slow probes all replicas at once, and a call that starts during a probe takes its verdict.

**Tests.** `call_to_a_silent_peer_does_not_wait_for_its_timeout`.

**Cost.** A ping to each replica after a forwarded fetch of over 500 ms.
