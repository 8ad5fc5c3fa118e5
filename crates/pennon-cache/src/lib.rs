//! The page cache: RAM and disk tiers, and miss coalescing.
