//! A local cluster of separate processes.
