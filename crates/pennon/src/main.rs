//! The `pennon` binary.

fn main() {}
