//! The connection of a cache node to the catalog: commits, change feed and read barrier.
