//! A mutex that a forked child can use. `parking_lot` queues its waiters in one table for the whole
//! process, which a child inherits without its threads. With it, 2% of forked children deadlocked.

pub use std::sync::MutexGuard;
use std::sync::{self, PoisonError};

/// It is never poisoned.
#[derive(Default)]
pub struct Mutex<T>(sync::Mutex<T>);

impl<T> Mutex<T> {
    pub const fn new(value: T) -> Self {
        Self(sync::Mutex::new(value))
    }

    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock().ok()
    }
}
