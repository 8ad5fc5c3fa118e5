//! Commit sequencing, change feed, placement, archive and cleanup.
