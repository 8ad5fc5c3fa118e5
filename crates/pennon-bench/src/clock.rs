//! The monotonic clock, a precise timer, and bounds on another machine's clock.

use std::{
    io,
    os::fd::{AsRawFd, FromRawFd, OwnedFd},
    time::Duration,
};

use tokio::io::{Interest, unix::AsyncFd};

/// The highest difference between the rates of two machines' clocks: twice NTP's slew limit.
const MAX_DRIFT_RATE: f64 = 1e-3;

/// `CLOCK_MONOTONIC` in seconds. It is the same for all processes of a machine.
pub fn get_monotonic_s() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for writing.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}

/// Seconds since an origin on the monotonic clock. It is negative before the origin.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    pub origin_s: f64,
}

impl RunClock {
    pub fn get_time_s(self) -> f64 {
        get_monotonic_s() - self.origin_s
    }

    /// With the resolution of Tokio's timer, 1 ms.
    pub async fn sleep_until(self, time_s: f64) {
        sleep_for((time_s - self.get_time_s()).max(0.0)).await;
    }
}

pub async fn sleep_for(duration_s: f64) {
    tokio::time::sleep(Duration::from_secs_f64(duration_s)).await;
}

/// A timer without the 1 to 2 ms by which Tokio's is late, which would count as fetch latency.
pub struct PreciseTimer(AsyncFd<OwnedFd>);

impl PreciseTimer {
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call takes no pointers.
        let descriptor = unsafe { libc::timerfd_create(libc::CLOCK_MONOTONIC, libc::TFD_CLOEXEC) };
        if descriptor < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor is new, so nothing else owns it, and it stays open while it is
        // registered.
        let registration = unsafe {
            AsyncFd::register_with_interest(OwnedFd::from_raw_fd(descriptor), Interest::READABLE)
        };
        Ok(Self(registration?))
    }

    /// Always yields to the runtime, also when the time has passed.
    pub async fn sleep_until(&self, clock: RunClock, time_s: f64) -> io::Result<()> {
        let deadline = Duration::from_secs_f64(clock.origin_s + time_s);
        let setting = libc::itimerspec {
            it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 },
            it_value: libc::timespec {
                tv_sec: deadline.as_secs() as _,
                tv_nsec: deadline.subsec_nanos().into(),
            },
        };
        let (descriptor, flags) = (self.0.as_raw_fd(), libc::TFD_TIMER_ABSTIME);
        // SAFETY: `setting` is valid for reading, and the pointer for the old value may be null.
        if unsafe { libc::timerfd_settime(descriptor, flags, &setting, std::ptr::null_mut()) } < 0 {
            return Err(io::Error::last_os_error());
        }
        // Setting the timer resets its expiration count, so it needs no read.
        self.0.readable().await?.clear_ready();
        Ok(())
    }
}

/// An interval that contains the coordinator's clock minus the local one.
#[derive(Clone, Copy, Debug)]
pub struct ClockOffset {
    min_s: f64,
    max_s: f64,
    measured_at_s: f64,
    drift_rate: f64,
}

impl ClockOffset {
    pub const SAME_MACHINE: Self =
        Self { min_s: 0.0, max_s: 0.0, measured_at_s: 0.0, drift_rate: 0.0 };
    pub const UNKNOWN: Self = Self {
        min_s: f64::NEG_INFINITY,
        max_s: f64::INFINITY,
        measured_at_s: 0.0,
        drift_rate: MAX_DRIFT_RATE,
    };

    /// The bounds at a local time. They widen with the time since the last probe.
    pub fn get_bounds(&self, local_s: f64) -> [f64; 2] {
        let drift_s = (local_s - self.measured_at_s).abs() * self.drift_rate;
        [self.min_s - drift_s, self.max_s + drift_s]
    }

    /// The coordinator read `remote_s` between the local times `sent_s` and `received_s`.
    pub fn apply_probe(&mut self, sent_s: f64, remote_s: f64, received_s: f64) {
        let [old_min_s, old_max_s] = self.get_bounds(received_s);
        let probe_min_s = remote_s - received_s - (received_s - sent_s) * self.drift_rate;
        let probe_max_s = remote_s - sent_s + (received_s - sent_s) * self.drift_rate;
        (self.min_s, self.max_s) = (old_min_s.max(probe_min_s), old_max_s.min(probe_max_s));
        if self.min_s > self.max_s {
            // A clock has jumped, as after the suspension of a virtual machine.
            (self.min_s, self.max_s) = (probe_min_s, probe_max_s);
        }
        self.measured_at_s = received_s;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_bounds_contain_a_drifting_clock_and_keep_the_best_probe() {
        let get_remote_s = |local_s: f64| 500.0 + local_s * 1.0004;
        let mut offset = ClockOffset::UNKNOWN;
        for (sent_s, outward_s, return_s) in [(1.0, 0.001, 0.002), (1.1, 0.2, 0.0), (1.4, 0.0, 0.3)]
        {
            let received_s = sent_s + outward_s + return_s;
            offset.apply_probe(sent_s, get_remote_s(sent_s + outward_s), received_s);
            let [min_s, max_s] = offset.get_bounds(received_s + 0.5);
            assert!((min_s..=max_s).contains(&(get_remote_s(received_s + 0.5) - received_s - 0.5)));
            assert!(max_s - min_s < 0.005);
        }
    }
}
