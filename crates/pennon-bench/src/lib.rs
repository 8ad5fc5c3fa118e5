//! Load generator, fault driver and history checker.
