//! The one path by which a log comes to continue a bucket that it may not have written.
//!
//! [`crate::incarnation`] decides whether a log may continue the bucket, and [`procedure`] makes it so
//! after a restore or a forced admission. The ownership lease is separate: it stops the log that
//! is replaced. journal/recovery.md has the safety argument.

pub(crate) mod import;
pub(crate) mod lost_names;
pub(crate) mod procedure;
