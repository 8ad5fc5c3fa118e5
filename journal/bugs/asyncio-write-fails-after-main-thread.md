# An asyncio write failed once the main thread had returned

**Found by:** a model testing the clients.

**Symptom:** A write of a reader or of a large table raised `RuntimeError: cannot schedule new futures after interpreter shutdown`. It worked in 16d2364.

**Cause:** The rows were copied on a `ThreadPoolExecutor`, which refuses work from then on.

**Fix:** Non-daemon threads copy them: one for each reader, and four for all tables. If none can start, the event loop's thread does.

**Test:** The case `asyncio_write_fails_after_main_thread`.

**Cost:** An idle thread delays the exit by up to 0.1 s.

**Regressions:** A model testing the fix found that a daemon loop's thread was not joined, so the process aborted at its exit
(`daemon_loop_write_aborts_process_at_exit`), and that a thread for each write made 5,000 concurrent appends take 9 to 14 s instead of 2.
With the pool they took 2.7 s in one run. `to_lance()` and `commit()` still deadlocked on a full default executor
(`asyncio_write_deadlocks_default_executor`), and now share 32 such threads.
A busy daemon loop then kept the process from exiting (`daemon_loop_prevents_exit`). Once no other thread is left to join, a new job
now waits for the pools' threads to end, and at least a second.
That wait first applied to the main thread too (`exit_handler_writes_are_delayed`). A job that started during a long exit handler aborted the process,
as in 16d2364, so the package's own handler joins it (`daemon_loop_aborts_after_exit_handler`).
The wait of a second now applies only after that handler (`exit_handler_on_daemon_loop_is_delayed`).

**Open:** A model testing that found that a handler of over 1 s, registered before `import pennon`, runs after the package's own, so a daemon loop's next job
can still abort the exit (`daemon_loop_aborts_after_early_exit_handler`). No fix was tried: holding such jobs for good would hang a handler that waits for them.
