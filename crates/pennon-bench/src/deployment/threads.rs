//! The scheduler's figures for each class of threads, from Linux's `/proc`.

use std::{
    collections::{BTreeMap, HashMap},
    fs,
    ops::{AddAssign, Sub},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ThreadTimes {
    pub cpu_s: f64,
    /// The time for which the thread was ready to run but had no core.
    pub run_queue_s: f64,
    /// How often it got a core, after a sleep or a preemption.
    pub wake_count: f64,
}

impl ThreadTimes {
    /// Of this process's main thread.
    pub fn read_own() -> Self {
        Self::read_from(Path::new("/proc/self")).unwrap_or_default()
    }

    fn read_from(task_directory: &Path) -> Option<Self> {
        let text = fs::read_to_string(task_directory.join("schedstat")).ok()?;
        let mut fields = text.split_whitespace().map_while(|field| field.parse::<f64>().ok());
        let (cpu_s, run_queue_s) = (fields.next()? / 1e9, fields.next()? / 1e9);
        Some(Self { cpu_s, run_queue_s, wake_count: fields.next()? })
    }
}

impl Sub for ThreadTimes {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s - other.cpu_s,
            run_queue_s: self.run_queue_s - other.run_queue_s,
            wake_count: self.wake_count - other.wake_count,
        }
    }
}

impl AddAssign for ThreadTimes {
    fn add_assign(&mut self, other: Self) {
        self.cpu_s += other.cpu_s;
        self.run_queue_s += other.run_queue_s;
        self.wake_count += other.wake_count;
    }
}

/// Totals that include the threads which have exited, up to their last update.
#[derive(Default)]
pub struct ThreadMeter {
    /// The class and the last figures of each thread, by its directory.
    threads: HashMap<PathBuf, (String, ThreadTimes)>,
    totals: BTreeMap<String, ThreadTimes>,
}

impl ThreadMeter {
    /// Takes the role and the id of each process. A class is a role and a thread name.
    pub fn update_totals<'a>(
        &mut self,
        processes: impl IntoIterator<Item = (&'a str, u32)>,
    ) -> BTreeMap<String, ThreadTimes> {
        let mut old_threads = std::mem::take(&mut self.threads);
        for (role, pid) in processes {
            for entry in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
                let path = entry.path();
                let Some(times) = ThreadTimes::read_from(&path) else { continue };
                let (class, old_times) = old_threads.remove(&path).unwrap_or_else(|| {
                    let name = fs::read_to_string(path.join("comm")).unwrap_or_default();
                    (format_class(role, name.trim_end()), ThreadTimes::default())
                });
                *self.totals.entry(class.clone()).or_default() += times - old_times;
                self.threads.insert(path, (class, times));
            }
        }
        self.totals.clone()
    }
}

fn format_class(role: &str, thread_name: &str) -> String {
    if thread_name.starts_with("tokio") {
        return role.to_owned();
    }
    let name = thread_name.strip_prefix(role).unwrap_or(thread_name);
    format!("{role}/{}", name.trim_matches(|it: char| it == '-' || it.is_ascii_digit()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn totals_keep_a_thread_that_has_exited() {
        let mut meter = ThreadMeter::default();
        let mut get_wake_count =
            || meter.update_totals([("cache", std::process::id())])["cache/probe"].wake_count;
        let wake_count = std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().name("cache-probe-1".into());
            builder.spawn_scoped(scope, &mut get_wake_count).unwrap().join().unwrap()
        });
        assert!(wake_count >= 1.0 && get_wake_count() >= wake_count);
    }
}
