//! A thread with a runtime of its own, whose tasks wait for no other thread's work.

use std::{
    sync::Arc,
    thread::JoinHandle,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use pennon_core::{Result, error};
use pennon_transport::wait_for_next_poll;
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::{CancellationToken, DropGuard};

/// The thread stops when it is dropped.
pub struct EventLoop {
    pub handle: Handle,
    idle_time: Arc<Mutex<IdleTime>>,
    thread: JoinHandle<()>,
    stop_guard: DropGuard,
}

pub struct ThreadTimes {
    /// The total time for which the thread has had no task to run.
    pub idle: Duration,
    /// `None` where the system does not tell.
    pub cpu: Option<Duration>,
}

#[derive(Default)]
struct IdleTime {
    total: Duration,
    parked_at: Option<Instant>,
}

impl IdleTime {
    fn set_parked(&mut self, is_parked: bool) {
        let now = Instant::now();
        self.total += self.parked_at.map_or(Duration::ZERO, |parked_at| now - parked_at);
        self.parked_at = is_parked.then_some(now);
    }
}

impl EventLoop {
    /// `initialize` runs on the new thread before any task.
    pub fn start(name: &str, initialize: fn()) -> Result<Self> {
        let convert_error = |cause| error!(Internal, "cannot start the {name} thread: {cause}");
        let idle_time = Arc::new(Mutex::new(IdleTime::default()));
        let (park_time, unpark_time) = (idle_time.clone(), idle_time.clone());
        let runtime = Builder::new_current_thread()
            .on_thread_park(move || {
                park_time.lock().set_parked(true);
                wait_for_next_poll();
            })
            .on_thread_unpark(move || unpark_time.lock().set_parked(false))
            // By default only every 31st task is one that another thread woke. On a busy thread,
            // finished barriers and commits then queue for seconds.
            .global_queue_interval(2)
            .enable_all()
            .build();
        let (runtime, stop) = (runtime.map_err(convert_error)?, CancellationToken::new());
        let (handle, stop_guard) = (runtime.handle().clone(), stop.clone().drop_guard());
        let run = move || {
            initialize();
            runtime.block_on(stop.cancelled());
        };
        let thread =
            std::thread::Builder::new().name(name.into()).spawn(run).map_err(convert_error)?;
        Ok(Self { handle, idle_time, thread, stop_guard })
    }

    /// Drops the thread's tasks, also those that keep this value alive.
    pub fn stop(&self) {
        self.stop_guard.token().cancel();
    }

    pub fn get_times(&self) -> ThreadTimes {
        let cpu = read_cpu_time(&self.thread);
        let idle_time = self.idle_time.lock();
        let idle = idle_time.total + idle_time.parked_at.map_or(Duration::ZERO, |at| at.elapsed());
        ThreadTimes { idle, cpu }
    }
}

#[cfg(target_os = "linux")]
fn read_cpu_time(thread: &JoinHandle<()>) -> Option<Duration> {
    use std::os::unix::thread::JoinHandleExt;
    let mut clock_id = 0;
    // SAFETY: a thread's id is valid until its handle is joined or dropped.
    let status = unsafe { libc::pthread_getcpuclockid(thread.as_pthread_t(), &mut clock_id) };
    let clock = (status == 0).then(|| nix::time::ClockId::from_raw(clock_id))?;
    clock.now().ok().map(Duration::from)
}

#[cfg(not(target_os = "linux"))]
fn read_cpu_time(_: &JoinHandle<()>) -> Option<Duration> {
    None
}
