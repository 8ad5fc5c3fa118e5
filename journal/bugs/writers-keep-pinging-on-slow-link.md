# Writers keep pinging on a slow link

Case: `clients/writers_keep_pinging_on_slow_link.py`, an expected failure. A model found it.

**Symptom.** Ten clients only wrote, behind a round trip of 30 ms. 10 s after the store had paused for 1 s, they sent 2.3 TCP segments for each commit, against 1.05 without the delay. The ratio was already 2.0 before the pause.

**Cause, by reading.** A late write starts a probe whose timeout is 70% of the hedge delay of fetches (`request.rs` in `pennon-client`). That is 4.2 ms in a client with no fetch, so every ping is late and the node stays `Slow`. Each selection of a node then requests further pings, although a write goes to the primary whether it is slow or not.

**Open.** No fix was tried, for lack of time.
