//! The interface of the replicated state.

use std::io::{self, Read, Write};

use bytes::Bytes;

/// Serializes a captured state. It runs on a blocking thread while entries are being applied.
pub type SnapshotWriter = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// A deterministic state machine. It starts empty, and the node restores and replays it.
pub trait StateMachine: Send + 'static {
    /// What `RaftNode::propose` returns to the proposer.
    type Output: Send + 'static;

    /// Called for each command in the log before the node writes to it. An error stops the start.
    fn check_command(_command: &[u8]) -> io::Result<()>
    where
        Self: Sized,
    {
        Ok(())
    }

    /// Applies a committed command. `index` increases, with gaps for Raft's own entries.
    fn apply(&mut self, index: u64, command: Bytes) -> Self::Output;

    /// Makes everything up to `last_index` visible to readers. It is called after each batch of
    /// entries and after `restore`, before a proposer gets its output and before
    /// `RaftNode::wait_until_applied` returns.
    fn publish(&mut self, last_index: u64);

    /// Captures the state with a cheap clone. The writer that it gets is buffered and checksummed.
    fn capture_snapshot(&self) -> SnapshotWriter;

    /// Replaces the state with a snapshot's. It runs on a blocking thread, and `reader` returns
    /// only verified bytes.
    fn restore(&mut self, reader: &mut dyn Read) -> io::Result<()>;
}
