//! The CPU time, memory and disk space of local processes, from Linux's `/proc`.

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::Path,
};

/// `USER_HZ`, which Linux's ABI fixes.
const TICKS_PER_S: f64 = 100.0;
const PAGE_BYTES: u64 = 4096;

/// User and system time, which includes the network interrupts that ran in the process's context.
/// `None` if the process has exited.
pub fn read_cpu_s(pid: u32) -> Option<f64> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = text.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    Some(fields.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()? / TICKS_PER_S)
}

pub fn read_own_cpu_s() -> f64 {
    read_cpu_s(std::process::id()).unwrap_or(0.0)
}

/// The sums over all cores of the machine.
#[derive(Clone, Copy, Debug, Default)]
pub struct MachineTimes {
    pub busy_s: f64,
    /// The time for which a hypervisor ran something else.
    pub stolen_s: f64,
}

pub fn read_machine_times() -> Option<MachineTimes> {
    let text = fs::read_to_string("/proc/stat").ok()?;
    let fields = text.lines().next()?.split_whitespace().skip(1);
    let seconds: Vec<f64> =
        fields.map_while(|ticks| Some(ticks.parse::<f64>().ok()? / TICKS_PER_S)).collect();
    let [user, nice, system, _idle, _io_wait, interrupts, soft_interrupts, stolen_s] =
        *seconds.first_chunk()?;
    Some(MachineTimes { busy_s: user + nice + system + interrupts + soft_interrupts, stolen_s })
}

/// Lets this thread run before the servers that share its machine, if the system permits it.
pub fn raise_own_priority() {
    // SAFETY: the call takes no pointers.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, -10) };
}

/// Keeps the huge pages that exist. In a VM, the first write to a new one can stall for 10 ms.
pub fn disable_own_huge_pages() {
    // SAFETY: the call takes no pointers.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, 1, 0, 0, 0) };
}

pub fn count_own_sockets() -> u64 {
    let descriptors = fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let targets = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
    targets.filter(|target| target.to_string_lossy().starts_with("socket:")).count() as u64
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ResidentMemory {
    pub private_bytes: u64,
    /// Mostly the executable, which all nodes share.
    pub file_bytes: u64,
}

pub fn read_resident_memory(pid: u32) -> ResidentMemory {
    let text = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let get_bytes = |key| parse_kibibytes(&text, key).unwrap_or(0);
    ResidentMemory {
        private_bytes: get_bytes("RssAnon:") + get_bytes("RssShmem:"),
        file_bytes: get_bytes("RssFile:"),
    }
}

fn parse_kibibytes(text: &str, key: &str) -> Option<u64> {
    let value = text.lines().find_map(|line| line.strip_prefix(key))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

pub fn get_core_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The processor, core count and memory of this machine.
pub fn describe_hardware() -> String {
    let read_file = |path| fs::read_to_string(path).unwrap_or_default();
    let processors = read_file("/proc/cpuinfo");
    let model =
        processors.lines().find_map(|line| line.strip_prefix("model name")?.split_once(": "));
    format!(
        "{}, {} cores, {} GiB",
        model.map_or("unknown processor", |(_, name)| name),
        get_core_count(),
        parse_kibibytes(&read_file("/proc/meminfo"), "MemTotal:").unwrap_or(0) >> 30
    )
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DirectoryUsage {
    pub disk_bytes: u64,
    pub page_cache_bytes: u64,
}

/// Skips the files that disappear during the walk.
fn visit_files(directory: &Path, visit: &mut impl FnMut(&Path, fs::Metadata)) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => visit_files(&entry.path(), visit),
            Ok(metadata) if metadata.is_file() => visit(&entry.path(), metadata),
            _ => {}
        }
    }
}

pub fn measure_directory(directory: &Path) -> DirectoryUsage {
    let mut total = DirectoryUsage::default();
    visit_files(directory, &mut |path, metadata| {
        total.disk_bytes += metadata.blocks() * 512;
        total.page_cache_bytes += count_cached_bytes(path, metadata.len()).unwrap_or(0);
    });
    total
}

/// Removes the clean pages of all files from the page cache, and starts to write the dirty ones.
pub fn drop_cached_pages(directory: &Path) {
    visit_files(directory, &mut |path, _| {
        let Ok(file) = File::open(path) else { return };
        // SAFETY: the call takes no pointers, and the descriptor is open.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) };
    });
}

/// The bytes of a file that are in the kernel's page cache.
fn count_cached_bytes(path: &Path, size_bytes: u64) -> Option<u64> {
    let (file, length) = (File::open(path).ok()?, size_bytes as usize);
    let mut page_flags = vec![0u8; size_bytes.div_ceil(PAGE_BYTES) as usize];
    // SAFETY: the mapping is never read, so a concurrent truncation is harmless, and it is removed
    // before the function returns. `page_flags` has a byte for each page of at least 4 KiB.
    unsafe {
        let (protection, descriptor) = (libc::PROT_NONE, file.as_raw_fd());
        let address =
            libc::mmap(std::ptr::null_mut(), length, protection, libc::MAP_SHARED, descriptor, 0);
        if address == libc::MAP_FAILED {
            return None;
        }
        libc::mincore(address, length, page_flags.as_mut_ptr().cast());
        libc::munmap(address, length);
    }
    Some(page_flags.iter().map(|flags| u64::from(flags & 1)).sum::<u64>() * PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffered_write_counts_as_disk_and_page_cache() {
        let directory = tempfile::tempdir().unwrap();
        fs::create_dir(directory.path().join("nested")).unwrap();
        fs::write(directory.path().join("nested/file"), vec![1; 1 << 20]).unwrap();
        let usage = measure_directory(directory.path());
        assert_eq!(usage.page_cache_bytes, 1 << 20);
        assert!(usage.disk_bytes >= 1 << 20);
    }

    #[test]
    fn own_process_has_memory_and_cpu_time() {
        assert!(read_resident_memory(std::process::id()).private_bytes > 0);
        assert!(read_cpu_s(std::process::id()).is_some());
    }
}
