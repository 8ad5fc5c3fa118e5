//! Turns SIGINT and SIGTERM into a shutdown.

use std::io;

use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

/// The first signal cancels the token. A second one ends the process at once.
pub fn watch_shutdown_signals() -> io::Result<CancellationToken> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let shutdown = CancellationToken::new();
    let token = shutdown.clone();
    tokio::spawn(async move {
        for _ in 0..2 {
            tokio::select! { _ = interrupts.recv() => {}, _ = terminations.recv() => {} }
            token.cancel();
        }
        std::process::exit(1);
    });
    Ok(shutdown)
}
