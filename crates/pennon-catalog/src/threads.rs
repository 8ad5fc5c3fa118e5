//! The threads of a catalog node, one for each kind of work that must not wait for the others.
//!
//! Each has its own event loop, so work that stays on one thread wakes no other. The sessions of
//! cache nodes, with their queries and commands, remain on the process's runtime. See
//! journal/catalog-threads.md.

use std::sync::atomic::{AtomicU8, Ordering};

use pennon_core::{Result, error};
use pennon_proto::catalog::method;
use pennon_raft::{RAFT_METHODS, method::CONFIRM_LEADER};
use tokio::runtime::{Builder, Handle};
use tokio_util::sync::CancellationToken;

#[derive(Clone)]
pub struct Threads {
    /// Answers read barriers. It never takes the lock of the state.
    pub(crate) barriers: Handle,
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
        Self { barriers, raft, sequencer, applier, background }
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
        Ok(Self {
            barriers: start_thread("barriers")?,
            raft: start_thread("raft")?,
            sequencer: start_thread("sequencer")?,
            applier: start_thread("applier")?,
            background: start_thread("background")?,
        })
    }
}

/// The kinds of request that a connection has carried, which select its thread.
#[derive(Default)]
pub(crate) struct RequestKinds(AtomicU8);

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
        self.0.fetch_or(kind, Ordering::Relaxed);
    }

    /// `None` for the process's runtime.
    pub fn select_thread<'a>(&self, threads: &'a Threads) -> Option<&'a Handle> {
        match self.0.load(Ordering::Relaxed) {
            Self::BARRIER => Some(&threads.barriers),
            kinds if kinds & Self::RAFT != 0 => Some(&threads.raft),
            _ => None,
        }
    }
}
