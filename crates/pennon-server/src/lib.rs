//! The cache node: fetch, write, prefetch, compaction, REST and the S3 gateway.
