//! The object store simulator.
