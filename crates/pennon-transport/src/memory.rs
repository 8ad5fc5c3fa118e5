//! Bounds the memory that clients hold with partly sent requests and unread replies.

use std::{
    any::Any,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::FutureExt;
use pennon_core::{Result, error};
use tokio::{
    sync::Semaphore,
    time::{Sleep, sleep},
};

/// Unread replies are reserved in units of this size.
const BACKLOG_UNIT_BYTES: usize = 64 << 10;
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// While memory is contended, a connection is closed once it has moved less than
/// `MIN_INTERVAL_BYTES` in each of this many intervals.
const MAX_SLOW_INTERVAL_COUNT: u32 = 4;
const MIN_INTERVAL_BYTES: usize = 256 << 10;

/// Holds reserved memory until it is dropped.
pub type MemoryGuard = Box<dyn Any + Send + Sync>;

/// The memory budget of a server. A refusal is `Overloaded`.
pub trait MemoryLimiter: Send + Sync {
    fn reserve_request(&self, size_bytes: usize) -> Result<MemoryGuard>;

    fn reserve_replies(&self, size_bytes: usize) -> Result<MemoryGuard>;

    /// Whether other work needs the memory that slow clients hold.
    fn is_contended(&self) -> bool;

    /// Whether other work needs the memory that a partly sent request of `size_bytes` holds.
    fn is_request_memory_contended(&self, _size_bytes: usize) -> bool {
        self.is_contended()
    }
}

/// One permit for each byte.
impl MemoryLimiter for Arc<Semaphore> {
    fn reserve_request(&self, size_bytes: usize) -> Result<MemoryGuard> {
        let permit = self.clone().try_acquire_many_owned(size_bytes as u32);
        Ok(Box::new(permit.map_err(|_| error!(Overloaded, "no memory for {size_bytes} bytes"))?))
    }

    fn reserve_replies(&self, size_bytes: usize) -> Result<MemoryGuard> {
        self.reserve_request(size_bytes)
    }

    fn is_contended(&self) -> bool {
        self.available_permits() < BACKLOG_UNIT_BYTES
    }
}

/// The reservation for one connection's unread replies.
#[derive(Default)]
pub(super) struct Backlog(Vec<MemoryGuard>);

impl Backlog {
    /// Returns whether all of `size_bytes` is reserved.
    #[inline]
    pub fn resize(&mut self, size_bytes: usize, limiter: &dyn MemoryLimiter) -> bool {
        let unit_count = size_bytes.div_ceil(BACKLOG_UNIT_BYTES);
        self.0.truncate(unit_count);
        let guards = (self.0.len()..unit_count)
            .map_while(|_| limiter.reserve_replies(BACKLOG_UNIT_BYTES).ok());
        self.0.extend(guards);
        self.0.len() == unit_count
    }
}

/// Names a transfer, and a count of bytes that changes as it proceeds.
pub(super) type Progress = (u32, usize);

/// Watches one transfer that holds memory.
pub(super) struct StallMonitor {
    timer: Pin<Box<Sleep>>,
    progress: Progress,
    idle_duration: Duration,
    slow_interval_count: u32,
}

impl StallMonitor {
    pub fn new(progress: Progress, stall_timeout: Duration) -> Self {
        let timer = Box::pin(sleep(CHECK_INTERVAL.min(stall_timeout)));
        Self { timer, progress, idle_duration: Duration::ZERO, slow_interval_count: 0 }
    }

    /// Resolves at the end of each interval, with an error if the connection must be closed.
    pub fn poll_interval(
        &mut self,
        context: &mut Context<'_>,
        progress: Progress,
        stall_timeout: Duration,
        is_contended: &dyn Fn() -> bool,
    ) -> Poll<io::Result<()>> {
        ready!(self.timer.poll_unpin(context));
        let interval = CHECK_INTERVAL.min(stall_timeout);
        self.timer.set(sleep(interval));
        let previous = std::mem::replace(&mut self.progress, progress);
        let is_slow =
            previous.0 == progress.0 && previous.1.abs_diff(progress.1) < MIN_INTERVAL_BYTES;
        self.slow_interval_count = if is_slow { self.slow_interval_count + 1 } else { 0 };
        self.idle_duration =
            if previous == progress { self.idle_duration + interval } else { Duration::ZERO };
        let message = if self.idle_duration >= stall_timeout {
            format!("a transfer moved no byte for {stall_timeout:?}")
        } else if self.slow_interval_count >= MAX_SLOW_INTERVAL_COUNT && is_contended() {
            "a slow transfer holds memory that other requests need".into()
        } else {
            return Poll::Ready(Ok(()));
        };
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)))
    }
}
