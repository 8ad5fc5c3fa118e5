//! Identifier newtypes.

use std::fmt;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_timestamped_id {
    ($(#[$documentation:meta])* $name:ident) => {
        define_id!($(#[$documentation])* $name(Uuid));

        impl $name {
            /// Builds a version 7 UUID from a Unix time and the low 74 bits of `random_bits`.
            pub fn new(timestamp_ms: u64, random_bits: u128) -> Self {
                let random_bytes = std::array::from_fn(|index| (random_bits >> (8 * (9 - index))) as u8);
                Self(uuid::Builder::from_unix_timestamp_millis(timestamp_ms, &random_bytes).into_uuid())
            }

            /// The Unix time in the first 48 bits.
            pub fn get_timestamp_ms(self) -> u64 {
                (self.0.as_u128() >> 80) as u64
            }
        }
    };
}

define_id!(
    /// Never reused: a dropped and recreated name gets a new id.
    TableId(u64)
);
define_id!(
    /// A Lance table version. The first is 1.
    Version(u64)
);
define_id!(
    /// A Lance `_rowid`: a stable row id, or a row address in a table without stable row ids.
    RowId(u64)
);
define_id!(
    /// Unique within one version of a table. See [`crate::Renumbering`].
    FragmentId(u32)
);
define_id!(
    /// Unique among the catalog and cache nodes of a cluster.
    NodeId(u64)
);
define_id!(LeaseId(u64));
define_timestamped_id!(
    /// The idempotency key of a commit. The catalog forgets an id only after it has committed a
    /// floor above the id's timestamp, and accepts no id that it may have forgotten. A wrong clock
    /// therefore causes a refusal, never a second application.
    TransactionId
);
define_timestamped_id!(
    /// Identifies the contents of a data file wherever it is stored. For a file that Pennon
    /// wrote, the timestamp is the upload epoch. For any other, the id is a hash of its path.
    FileId
);
define_timestamped_id!(
    /// Names a store object that holds the small files of several commits. The timestamp is the
    /// upload epoch.
    SharedObjectId
);

/// The bits of a transaction id that hold [`ISSUE_MARK`], or its complement in a derived id.
const ISSUE_MASK: u128 = 0xffff << 32;
const ISSUE_MARK: u128 = 0x9e37 << 32;

impl TransactionId {
    /// Marks an id whose timestamp is catalog time. A client's own id has the time of its wall clock.
    #[must_use]
    pub fn mark_as_issued(self) -> Self {
        Self(Uuid::from_u128(self.0.as_u128() & !ISSUE_MASK | ISSUE_MARK))
    }

    pub fn is_issued(self) -> bool {
        [ISSUE_MARK, ISSUE_MARK ^ ISSUE_MASK].contains(&(self.0.as_u128() & ISSUE_MASK))
    }

    /// The id of the command that stages the table which this transaction creates.
    #[must_use]
    pub fn get_staging_id(self) -> Self {
        Self::new(self.get_timestamp_ms(), !self.0.as_u128())
    }

    /// The id of the command that publishes the table which this transaction creates.
    #[must_use]
    pub fn get_publishing_id(self) -> Self {
        Self::new(self.get_timestamp_ms(), self.0.as_u128() ^ u128::from(u64::MAX))
    }

    /// The id under which a node records the error that it reports for this transaction's rejection.
    #[must_use]
    pub fn get_reporting_id(self) -> Self {
        Self::new(self.get_timestamp_ms(), self.0.as_u128() ^ u128::from(u32::MAX))
    }
}

impl Version {
    pub const FIRST: Self = Self(1);

    #[must_use]
    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}

/// The position of a row in a table version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowAddress {
    pub fragment_id: FragmentId,
    pub offset: u32,
}

impl From<RowAddress> for RowId {
    fn from(address: RowAddress) -> Self {
        Self(u64::from(address.fragment_id.0) << 32 | u64::from(address.offset))
    }
}

impl From<RowId> for RowAddress {
    fn from(row_id: RowId) -> Self {
        Self { fragment_id: FragmentId((row_id.0 >> 32) as u32), offset: row_id.0 as u32 }
    }
}
