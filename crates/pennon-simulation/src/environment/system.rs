//! Replaces the C library's clocks and entropy in this binary.
//!
//! Hash seeds, `rand::rng()`, tokio's `select!` and openraft's timeouts all derive from
//! `getrandom`, and every wall clock from `clock_gettime`. With both defined here, one thread, and
//! a fresh process for each seed, no dependency can make a run differ from its repeat.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use libc::{c_int, c_uint, c_void, clockid_t, size_t, ssize_t, timespec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const START_UNIX_TIME_MS: u64 = 1_800_000_000_000;

static IS_SIMULATING: AtomicBool = AtomicBool::new(false);
static SEED: AtomicU64 = AtomicU64::new(0);
static RANDOM_BYTE_COUNT: AtomicU64 = AtomicU64::new(0);
static ELAPSED_MS: AtomicU64 = AtomicU64::new(0);
static CLOCK_OFFSET_MS: AtomicI64 = AtomicI64::new(0);

/// Takes effect on threads that have not drawn a random number yet.
pub fn start_simulating(seed: u64) {
    SEED.store(seed, Relaxed);
    IS_SIMULATING.store(true, Relaxed);
}

/// The true time since the start of the run.
pub fn get_elapsed_ms() -> u64 {
    ELAPSED_MS.load(Relaxed)
}

pub fn convert_to_elapsed_ms(unix_time_ms: u64) -> u64 {
    unix_time_ms.saturating_sub(START_UNIX_TIME_MS)
}

pub fn advance_time(duration_ms: u64) {
    ELAPSED_MS.fetch_add(duration_ms, Relaxed);
}

/// Runs `action` under a wall clock that is ahead of the true time by `offset_ms`.
pub fn run_with_clock_offset<T>(offset_ms: i64, action: impl FnOnce() -> T) -> T {
    let previous_offset_ms = CLOCK_OFFSET_MS.swap(offset_ms, Relaxed);
    let result = action();
    CLOCK_OFFSET_MS.store(previous_offset_ms, Relaxed);
    result
}

/// # Safety
///
/// `buffer` must be valid for writing `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut c_void, length: size_t, flags: c_uint) -> ssize_t {
    if !IS_SIMULATING.load(Relaxed) {
        // SAFETY: the system call has this function's contract.
        return unsafe { libc::syscall(libc::SYS_getrandom, buffer, length, flags) as ssize_t };
    }
    for offset in 0..length {
        let position = RANDOM_BYTE_COUNT.fetch_add(1, Relaxed).to_le_bytes();
        let byte = xxh3_64_with_seed(&position, SEED.load(Relaxed)) as u8;
        // SAFETY: `offset` is below `length`.
        unsafe { buffer.cast::<u8>().add(offset).write(byte) };
    }
    length as ssize_t
}

/// # Safety
///
/// `time` must be valid for writing.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: clockid_t, time: *mut timespec) -> c_int {
    if !IS_SIMULATING.load(Relaxed) {
        // SAFETY: the system call has this function's contract.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) as c_int };
    }
    let offset_ms = if clock == libc::CLOCK_REALTIME { CLOCK_OFFSET_MS.load(Relaxed) } else { 0 };
    let time_ms = (START_UNIX_TIME_MS + get_elapsed_ms()) as i64 + offset_ms;
    // SAFETY: the caller passes a valid pointer.
    unsafe { time.write(timespec { tv_sec: time_ms / 1000, tv_nsec: time_ms % 1000 * 1_000_000 }) };
    0
}
