//! The row format of fetch replies and row pages, to and from Arrow.
