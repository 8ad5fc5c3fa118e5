//! What a node tells the catalog about its build.

use pennon_core::stored_format::FormatVersion;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub name: String,
    /// A number, since a node must decode the versions of later releases.
    pub max_cluster_version: u8,
}

impl Release {
    pub fn get_current() -> Self {
        let max_cluster_version = FormatVersion::CURRENT as u8;
        Self { name: env!("CARGO_PKG_VERSION").into(), max_cluster_version }
    }
}
