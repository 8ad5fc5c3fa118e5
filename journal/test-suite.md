# Running the test stages concurrently

**Problem.** CI took 33 to 38 minutes on 32 cores, in five sequential stages. A cold build of the
tests took 5 min 43 s (98 CPU-minutes), and the Rust tests about 6 minutes. The cases were filed by
severity, so no command ran one subsystem's tests. The target is 20 minutes.

**Decision.** `scripts/test` has two phases. The first runs the build, clippy, the wheel's build and
the installs. Cargo locks a target directory, so each of the three builds has its own. The second
runs the Rust tests (12 threads), the smoke workload, the Python tests (6 workers), the heavy cases
(6 workers) and the other cases (20 workers). The simulation starts a process per core in each test
and runs on virtual time, so it runs at `nice` 19. These counts are estimates, and the heavy cases
were chosen by their subjects, not by measurement.

| Option | Why it was rejected, without a trial |
|---|---|
| Tests beside the builds | A compiler takes every core, and fault tests have real deadlines |
| One pool of cases, with a semaphore for the heavy ones | Waiting cases would occupy workers |
| xdist's `worksteal` for the cases | It gives each worker a contiguous range, so one worker would get all the longest cases |
| `cargo test --package` for a subsystem | It changes the features of dependencies, which then compile again |
| Piping each job's output | A leaked process would hold the pipe open, and hang the run |
| Shorter sleeps in the harness | Start and stop already poll. The fixed sleeps belong to faults |

Bash starts background jobs with SIGINT ignored, and tests would inherit that. The script enables
job control to prevent it.

**First run.** It took 1,209 s from a clean checkout: the builds 650 s, the Python tests 558, the cases 459 and the Rust tests 427, beside other builds that raised the load average to 200.
`versions_listing_slow` then took 20 s of its 15. So the seven cases whose verdict has a short time limit run in a third phase, with their limits unchanged.

**Open.** Each case still starts its own cluster.

**The upgrade cases** needed the binary of 16d2364, so CI skipped them. Building it takes as long as the product's build, and needs the git history.
That release's steps are now recorded, in 130 kB. One thing is lost: 16d2364 finished its interrupted restore after the new build's refusal only when the
recording was made. CI instead checks that a second start is refused too. Its running voters are replaced by their recorded refusal of the handshake.

**The manual's examples** run in `tests/test_manual.py`, in 25 s on four workers. Each page has a cluster of one voter and one cache node, since examples drop
tables and break the store. `tests/manual_prelude.sh` replaces the commands that take minutes, change the machine or name other hosts: their arguments
are parsed, and `kubectl`, `pip` and `useradd` do nothing. The commands of the pages with figures are not run, as they belong to the builds that they name.

conda-forge's `prometheus` has no `promtool`, so `scripts/test` unpacks Debian's package into `.tools`. If that or `helm` cannot be installed, the run says so and skips four tests.
