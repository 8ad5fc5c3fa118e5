//! The timer that spaces read barriers.
//!
//! Tokio rounds a deadline up to its next millisecond, and then the wait up again, so its timer
//! would turn an interval of 2 ms into 3.

use tokio::time::Instant;

pub enum Timer {
    /// Follows the runtime's clock, which a simulation controls.
    Runtime,
    #[cfg(target_os = "linux")]
    Precise(precise::PreciseTimer),
}

impl Timer {
    /// Falls back on the runtime's timer where the system has no other.
    pub fn create_precise() -> Self {
        #[cfg(target_os = "linux")]
        match precise::PreciseTimer::create() {
            Ok(timer) => return Self::Precise(timer),
            Err(cause) => tracing::warn!(%cause, "cannot create a timerfd for read barriers"),
        }
        Self::Runtime
    }

    /// Serves one caller at a time.
    pub async fn sleep_until(&self, deadline: Instant) {
        #[cfg(target_os = "linux")]
        if let Self::Precise(timer) = self
            && timer.sleep_until(deadline).await.is_ok()
        {
            return;
        }
        tokio::time::sleep_until(deadline).await;
    }
}

#[cfg(target_os = "linux")]
mod precise {
    use std::{
        io,
        os::fd::{AsFd, AsRawFd, RawFd},
    };

    use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
    use tokio::{
        io::{Interest, unix::AsyncFd},
        time::Instant,
    };

    struct Descriptor(TimerFd);

    impl AsRawFd for Descriptor {
        fn as_raw_fd(&self) -> RawFd {
            self.0.as_fd().as_raw_fd()
        }
    }

    pub struct PreciseTimer(AsyncFd<Descriptor>);

    impl PreciseTimer {
        pub fn create() -> io::Result<Self> {
            let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
            let descriptor = Descriptor(TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?);
            // SAFETY: `Descriptor` owns its file descriptor, and never replaces it.
            Ok(Self(unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?))
        }

        pub async fn sleep_until(&self, deadline: Instant) -> io::Result<()> {
            loop {
                let duration = deadline.saturating_duration_since(Instant::now());
                if duration.is_zero() {
                    return Ok(());
                }
                // Setting the timer clears its last expiration, so the descriptor needs no read.
                let expiration = Expiration::OneShot(duration.into());
                self.0.get_ref().0.set(expiration, TimerSetTimeFlags::empty())?;
                self.0.readable().await?.clear_ready();
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn precise_timer_fires_repeatedly_and_never_early() {
        let timer = precise::PreciseTimer::create().unwrap();
        for duration_us in [0, 300, 1, 2000, 300] {
            let deadline = Instant::now() + Duration::from_micros(duration_us);
            timer.sleep_until(deadline).await.unwrap();
            assert!(Instant::now() >= deadline);
        }
    }
}
