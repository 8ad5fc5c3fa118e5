//! The CPUs of this machine, and their division between the service and the workers.

use std::sync::LazyLock;

use anyhow::Result;
use nix::{
    sched::{CpuSet, sched_getaffinity, sched_setaffinity},
    unistd::Pid,
};

/// Both are read before [`reserve_cpus`] changes them.
static CORE_COUNT: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
static CPUS: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let cpus = sched_getaffinity(Pid::from_raw(0)).unwrap_or_default();
    (0..CpuSet::count()).filter(|&cpu| cpus.is_set(cpu) == Ok(true)).collect()
});

pub fn get_core_count() -> usize {
    *CORE_COUNT
}

/// The CPUs that this process was started on, in ascending order.
pub fn list_own_cpus() -> Vec<usize> {
    CPUS.clone()
}

/// Keeps this process, and those that it starts, off the last `reserved_count` of its CPUs. It
/// replaces the previous reservation.
pub fn reserve_cpus(reserved_count: usize) -> Result<()> {
    LazyLock::force(&CORE_COUNT);
    let mut cpus = CpuSet::new();
    let shared_count = CPUS.len().saturating_sub(reserved_count).max(1);
    CPUS.iter().take(shared_count).try_for_each(|&cpu| cpus.set(cpu))?;
    for task in std::fs::read_dir("/proc/self/task")? {
        let thread_id = task?.file_name().to_string_lossy().parse()?;
        // The thread may have ended.
        let _ = sched_setaffinity(Pid::from_raw(thread_id), &cpus);
    }
    Ok(())
}
