# A failed write to standard error aborted every node

**Found by:** a model testing the operator's tools.

**Symptom:** Once the log's disk was full or its pipe's reader had exited, a node died with SIGABRT at its next log line. The crash of
a leader then stopped its successor and all cache nodes. Commands exited with 101.

**Cause:** `tracing-subscriber` reports a failed write with `eprintln!`, which panics. The panic hook logged, and panicked again.

**Fix:** That report is off, so the line is dropped. The operator's commands drop their diagnostics too, and fail if they cannot
print their result. `bench` and `demo`, and `dev` for its `export` line, still exit with 101.

**Test:** The cases `failed_log_write_aborts_node`, `failed_output_panics_command` and `json_key_is_lost_on_closed_pipe`.

**Cost:** Nothing reports the lost lines.
