//! Lance manifests to and from deltas, and Lance file I/O.
