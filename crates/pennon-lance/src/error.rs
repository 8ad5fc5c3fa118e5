//! Conversion of Lance, Arrow and protobuf errors.

use std::fmt::Display;

use pennon_core::{Error, ErrorKind, Result};

pub(crate) trait Context<T> {
    /// Reports the error as the caller's fault, after `action`, which starts with "cannot".
    fn or_invalid(self, action: &str) -> Result<T>;
    /// As [`Self::or_invalid`], for data that Pennon has already accepted.
    fn or_internal(self, action: &str) -> Result<T>;
}

impl<T, E: Display> Context<T> for Result<T, E> {
    fn or_invalid(self, action: &str) -> Result<T> {
        self.map_err(|error| build_error(ErrorKind::InvalidInput, action, error))
    }

    fn or_internal(self, action: &str) -> Result<T> {
        self.map_err(|error| build_error(ErrorKind::Internal, action, error))
    }
}

fn build_error(kind: ErrorKind, action: &str, cause: impl Display) -> Error {
    let cause = cause.to_string();
    // Lance ends its messages with source locations, which are absolute paths of the build.
    let cause = cause.split(", /").next().unwrap_or_default().trim_end_matches(", location:");
    Error::new(kind, format!("{action}: {cause}"))
}
