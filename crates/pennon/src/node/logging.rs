//! Writes a node's log to standard error on its own thread, so that a stalled reader blocks no task.

use std::{
    io::{IsTerminal, stderr},
    sync::{Mutex, mpsc},
    time::Duration,
};

use anyhow::{Context, Result};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

use super::{LogFormat, ProcessConfig};

/// Further lines are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 4096;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);

pub(super) fn initialize_logging(process: &ProcessConfig, aborts_on_panic: bool) -> Result<()> {
    let filter = EnvFilter::try_new(&process.log_filter).context("invalid log_filter")?;
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .lossy(true)
        .thread_name("log")
        .finish(stderr());
    *WRITER_GUARD.lock().expect("no thread has flushed the log") = Some(guard);
    // The subscriber would report a failed write with `eprintln!`, which can panic.
    let builder = tracing_subscriber::fmt()
        .log_internal_errors(false)
        .with_env_filter(filter)
        .with_writer(writer);
    match process.log_format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    std::panic::set_hook(Box::new(move |panic| {
        tracing::error!(backtrace = %std::backtrace::Backtrace::capture(), "{panic}");
        if aborts_on_panic {
            close_log();
            std::process::abort();
        }
    }));
    Ok(())
}

/// Waits up to `FLUSH_TIMEOUT` for the queued lines to be written. Later lines are dropped.
pub(super) fn close_log() {
    let (sender, receiver) = mpsc::channel::<()>();
    // With a full queue the guard prints to standard output, which may be the same stalled pipe.
    std::thread::spawn(move || {
        if let Ok(mut guard) = WRITER_GUARD.lock() {
            *guard = None;
        }
        drop(sender);
    });
    receiver.recv_timeout(FLUSH_TIMEOUT).ok();
}
