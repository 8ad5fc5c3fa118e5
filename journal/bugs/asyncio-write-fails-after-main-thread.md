# An asyncio write failed once the main thread had returned

**Found by:** a model testing the clients.

**Symptom:** A write of a reader or of a large table raised `RuntimeError: cannot schedule new futures after interpreter shutdown`. It worked in 16d2364.

**Cause:** The rows were copied on a `ThreadPoolExecutor`, which refuses work from then on.

**Fix:** A plain thread copies them. If none can start, the event loop's thread does.

**Test:** The case `asyncio_write_fails_after_main_thread`.

**Cost:** Each write of a table over 16 MiB starts a thread.
