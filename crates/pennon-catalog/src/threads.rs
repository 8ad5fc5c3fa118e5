//! The threads of a catalog node, one for each kind of work that must not wait for the others.
//!
//! Each has its own event loop, so work that stays on one thread wakes no other. The sessions of
//! cache nodes, with their queries and commands, remain on the process's runtime. See
//! journal/catalog-threads.md.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU8, Ordering},
};

use pennon_core::{Result, error};
use pennon_proto::catalog::method;
use pennon_raft::{FileSystem, RAFT_METHODS, method::CONFIRM_LEADER};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

const CORES_PER_BARRIER_THREAD: usize = 4;
const MAX_BARRIER_THREAD_COUNT: usize = 4;
/// A thread takes this many connections before the next gets any, since their requests share wake-ups.
const MIN_BARRIER_CONNECTION_COUNT: usize = 24;

#[derive(Clone)]
pub struct Threads {
    /// They answer read barriers, and never take the lock of the state. Each of a thread's
    /// connections holds a clone of its `Arc`.
    barriers: Arc<[Arc<Handle>]>,
    /// Replicates the log and sends heartbeats. It never takes the lock of the state.
    pub(crate) raft: Handle,
    /// Decides commits.
    pub(crate) sequencer: Handle,
    /// Applies log entries to the state.
    pub(crate) applier: Handle,
    /// Archives, cleans up and plans.
    pub(crate) background: Handle,
}

impl Threads {
    /// Puts all work on the current runtime, which a test can pause or drop as a whole.
    pub fn share_current_runtime() -> Self {
        let [barriers, raft, sequencer, applier, background] =
            std::array::from_fn(|_| Handle::current());
        Self { barriers: [barriers.into()].into(), raft, sequencer, applier, background }
    }

    /// The threads run until `stop` is cancelled.
    pub(crate) fn start(stop: &CancellationToken) -> Result<Self> {
        let start_thread = |name: &str| {
            let convert_error = |cause| error!(Internal, "cannot start the {name} thread: {cause}");
            let runtime = Builder::new_current_thread()
                .thread_name(format!("{name}-io"))
                .enable_all()
                .build();
            let runtime = runtime.map_err(convert_error)?;
            let (handle, stopped) = (runtime.handle().clone(), stop.clone().cancelled_owned());
            let builder = std::thread::Builder::new().name(name.into());
            builder.spawn(move || runtime.block_on(stopped)).map(|_| handle).map_err(convert_error)
        };
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let barrier_thread_count =
            (core_count / CORES_PER_BARRIER_THREAD).clamp(1, MAX_BARRIER_THREAD_COUNT);
        let barriers = (0..barrier_thread_count).map(|_| start_thread("barriers").map(Arc::new));
        Ok(Self {
            barriers: barriers.collect::<Result<_>>()?,
            raft: start_thread("raft")?,
            sequencer: start_thread("sequencer")?,
            applier: start_thread("applier")?,
            background: start_thread("background")?,
        })
    }

    pub(crate) fn count_barrier_threads(&self) -> usize {
        self.barriers.len()
    }

    fn assign_barrier_thread(&self) -> Arc<Handle> {
        // Of several equal minima, the first is returned.
        let get_rank = |it: &&Arc<_>| Arc::strong_count(it).max(MIN_BARRIER_CONNECTION_COUNT);
        self.barriers.iter().min_by_key(get_rank).expect("there is a thread").clone()
    }
}

/// The kinds of request that a connection has carried, which select its thread.
#[derive(Default)]
pub(crate) struct RequestKinds {
    kinds: AtomicU8,
    barrier_thread: OnceLock<Arc<Handle>>,
}

impl RequestKinds {
    const BARRIER: u8 = 1;
    const RAFT: u8 = 2;
    const OTHER: u8 = 4;

    pub fn record_request(&self, method: u8) {
        let kind = match method {
            method::READ_BARRIER | CONFIRM_LEADER => Self::BARRIER,
            _ if RAFT_METHODS.contains(&method) => Self::RAFT,
            _ => Self::OTHER,
        };
        self.kinds.fetch_or(kind, Ordering::Relaxed);
    }

    /// `None` for the process's runtime.
    pub fn select_thread<'a>(&'a self, threads: &'a Threads) -> Option<&'a Handle> {
        match self.kinds.load(Ordering::Relaxed) {
            Self::BARRIER => {
                Some(self.barrier_thread.get_or_init(|| threads.assign_barrier_thread()))
            }
            kinds if kinds & Self::RAFT != 0 => Some(&threads.raft),
            _ => None,
        }
    }
}

/// Runs work that is proportional to the number of tables where it delays no request.
pub(crate) async fn run_blocking<T: Send + 'static>(
    file_system: &dyn FileSystem,
    task: impl FnOnce() -> T + Send + 'static,
) -> Result<T> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    file_system.run_blocking(Box::new(move || drop(sender.send(task())))).await;
    receiver.await.map_err(|_| error!(Unavailable, "a blocking task did not finish"))
}
