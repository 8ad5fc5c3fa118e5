//! The versions of the catalog's stored formats: log entries, snapshots and archive blocks.
//!
//! From version 6 on, all have the tagged [`crate::encoding`], and the version of a log entry selects
//! the rules that apply it. That is the cluster version, which only `pennon upgrade finalize` raises.

use serde::{Deserialize, Serialize};

use crate::{Result, error};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FormatVersion {
    #[default]
    V1 = 1,
    V2 = 2,
    V3 = 3,
    V4 = 4,
    V5 = 5,
    V6 = 6,
    V7 = 7,
}

impl FormatVersion {
    /// The newest version of this build.
    pub const CURRENT: Self = Self::V7;
    /// The oldest version that this build writes.
    pub const OLDEST_WRITABLE: Self = Self::V6;

    /// `subject` names the versioned value in the error.
    pub fn parse_version(subject: &str, number: u8) -> Result<Self> {
        [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5, Self::V6, Self::V7]
            .into_iter()
            .find(|version| *version as u8 == number)
            .ok_or_else(|| {
                error!(
                    Unsupported,
                    "{subject} has format version {number}, and this build reads versions 1 to {}",
                    Self::CURRENT as u8
                )
            })
    }
}
