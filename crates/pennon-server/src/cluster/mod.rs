//! What a node knows about the rest of the cluster, and its connections to it.

pub(crate) mod audit;
mod peer_link;
pub mod peers;
mod verification;
mod view;

pub use verification::{BucketGuard, build_cluster_verifier};
pub use view::{ClusterView, build_not_found_error, confirm_drop};
