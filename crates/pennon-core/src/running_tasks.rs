//! Lets a caller wait for the tasks that are running now, without delaying those that start later.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

struct State<K> {
    started_count: u64,
    tasks: BTreeSet<(K, u64)>,
}

/// The running tasks of each key. A clone shares them.
#[derive(Clone)]
pub struct RunningTasks<K>(Arc<Mutex<State<K>>>);

/// The task runs until this is dropped.
pub struct TaskGuard<K: Copy + Ord>(RunningTasks<K>, (K, u64));

impl<K> Default for RunningTasks<K> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(State { started_count: 0, tasks: BTreeSet::new() })))
    }
}

impl<K: Copy + Ord> RunningTasks<K> {
    fn lock_state(&self) -> MutexGuard<'_, State<K>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn start_task(&self, key: K) -> TaskGuard<K> {
        let mut state = self.lock_state();
        let task = (key, state.started_count);
        state.started_count += 1;
        state.tasks.insert(task);
        TaskGuard(self.clone(), task)
    }

    /// Returns a check of whether every task of `key` that has started by now has ended.
    pub fn watch_tasks(&self, key: K) -> impl Fn() -> bool + use<K> {
        let (tasks, end) = (self.clone(), (key, self.lock_state().started_count));
        move || tasks.lock_state().tasks.range((key, 0)..end).next().is_none()
    }
}

impl<K: Copy + Ord> Drop for TaskGuard<K> {
    fn drop(&mut self) {
        self.0.lock_state().tasks.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watch_ignores_later_tasks_and_other_keys() {
        let tasks = RunningTasks::default();
        let (earlier_task, _other_task) = (tasks.start_task(1), tasks.start_task(2));
        let have_ended = tasks.watch_tasks(1);
        let _later_task = tasks.start_task(1);
        assert!(!have_ended());
        drop(earlier_task);
        assert!(have_ended());
    }
}
