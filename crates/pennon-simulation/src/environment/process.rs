//! A simulated process: a tokio runtime with its own clock. Dropping it is a crash.

use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

use super::sleep_ms;

pub struct Process {
    runtime: Runtime,
    /// A paused process is not stepped.
    pub is_paused: bool,
}

impl Process {
    pub fn start(main: impl Future<Output = ()> + Send + 'static) -> Self {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let process = Self { runtime: runtime.expect("a runtime without I/O"), is_paused: false };
        process.spawn(main);
        process
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(task);
    }

    /// Runs all tasks until the monotonic clock has advanced by `duration_ms`.
    pub fn step(&self, duration_ms: u64) {
        if !self.is_paused {
            self.runtime.block_on(sleep_ms(duration_ms));
        }
    }

    /// Moves the monotonic clock at once, so that all timers in the interval fire together.
    pub fn jump_monotonic_clock(&self, duration_ms: u64) {
        self.runtime.block_on(tokio::time::advance(Duration::from_millis(duration_ms)));
    }
}
