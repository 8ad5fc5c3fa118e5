# Warming copied 7 MB a second on a busy machine

**Found by:** the case `drain_never_returns`, which failed once on c446992, at a load average of 75.

**Symptom:** At a load average of 150 on 32 cores, a drain that copies 200 MB took 19, 30 and 31 s.

**Cause:** Warming pauses for eight times the duration of a batch, up to 100 ms. On a saturated machine that duration includes the waits for a core.

**Fix:** A pause extends a batch to at most 40 ms. Beside the runs above, the drain took 12, 13 and 13 s.

**Test:** `drain_never_returns`, unchanged. Its limit of 30 s shows the bug only on a saturated machine.

**Cost:** Batches of over 4.4 ms pause less, so such warming competes more with fetches. That is not measured.
