//! The one error type that crosses crates and the network.

use serde::{Deserialize, Serialize};

use crate::{RowId, TransactionId, Version};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The outcome of a failed request, by what the caller should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// Correct the request. Nothing changed.
    InvalidInput,
    /// Split the request. Nothing changed.
    LimitExceeded,
    NamespaceNotFound,
    TableNotFound,
    ColumnNotFound,
    /// The version is not committed, or no longer retained.
    VersionNotFound,
    /// A tag, lease, API key, node or store object does not exist.
    NotFound,
    AlreadyExists,
    NamespaceNotEmpty,
    /// An append names a primary key that a live row has. The commit never lands.
    DuplicateKey,
    /// Another commit won, and this one never lands. Retry with a new base version and a new
    /// transaction id.
    Conflict,
    /// The base version is older than the conflict window, or an upload is older than the upload
    /// floor. The commit never lands. Retry as after a conflict.
    Expired,
    /// This attempt had no effect. Repeat it, on any node, with the same transaction id.
    Unavailable,
    /// As `Unavailable`, after a delay.
    Overloaded,
    /// The commit may or may not have landed. Repeat it with the same transaction id to find out.
    OutcomeUnknown,
    Unauthenticated,
    PermissionDenied,
    Unsupported,
    Internal,
}

impl ErrorKind {
    /// Whether the operation can succeed if the caller tries again as the kind describes.
    pub fn is_retryable(self) -> bool {
        self.is_transient() || matches!(self, Self::Conflict | Self::Expired)
    }

    /// Whether the identical request can succeed later or on another node.
    pub fn is_transient(self) -> bool {
        matches!(self, Self::Unavailable | Self::Overloaded | Self::OutcomeUnknown)
    }
}

/// Part of the protocol, because released clients cannot decode a new kind or field of an error.
const FORGOTTEN_TRANSACTION_TEXT: &str = "is older than the transaction floor";
const RESTART_TEXT: &str = "the node has just restarted";

/// The commit that won a conflict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    pub winning_version: Version,
    /// A primary key that both commits wrote.
    pub key: Option<String>,
    /// A row that both commits wrote.
    pub row_id: Option<RowId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
    pub conflict: Option<Box<Conflict>>,
    /// Whether `kind` describes a request of this process to the object store, and not the request
    /// that the process serves. See [`Self::attribute_to_service`].
    #[serde(skip)]
    pub is_from_store: bool,
    /// Whether the change feed has reported the drop of the table. That drop may have been undone
    /// before the request began.
    #[serde(skip)]
    pub is_from_feed: bool,
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
            conflict: None,
            is_from_store: false,
            is_from_feed: false,
        }
    }

    /// Puts `context` before the message, and keeps the kind and the source.
    pub fn add_context(self, context: impl std::fmt::Display) -> Self {
        Self { message: format!("{context}: {}", self.message), ..self }
    }

    /// The error to give a client. A refusal of the store that nothing has handled, such as the 404
    /// of a data file, is not a mistake of that client.
    pub fn attribute_to_service(self) -> Self {
        match self.is_from_store && !self.kind.is_transient() {
            true => Self { kind: ErrorKind::Internal, ..self },
            false => self,
        }
    }

    /// The answer to every request with `transaction_id`, once the catalog may have forgotten it.
    pub fn from_forgotten_transaction(transaction_id: TransactionId) -> Self {
        let message = format!("transaction {transaction_id} {FORGOTTEN_TRANSACTION_TEXT}");
        Self::new(ErrorKind::OutcomeUnknown, message)
    }

    /// Whether no repeat can learn the outcome. See [`Self::from_forgotten_transaction`].
    pub fn is_transaction_forgotten(&self) -> bool {
        self.kind == ErrorKind::OutcomeUnknown && self.message.contains(FORGOTTEN_TRANSACTION_TEXT)
    }

    /// Marks an `Overloaded` refusal as one that ends by itself, since the node's disk is warm.
    pub fn attribute_to_restart(self) -> Self {
        match self.kind == ErrorKind::Overloaded && !self.is_from_restart() {
            true => Self { message: format!("{RESTART_TEXT}: {}", self.message), ..self },
            false => self,
        }
    }

    /// See [`Self::attribute_to_restart`].
    pub fn is_from_restart(&self) -> bool {
        self.kind == ErrorKind::Overloaded && self.message.starts_with(RESTART_TEXT)
    }

    pub fn from_conflict(conflict: Conflict, message: impl Into<String>) -> Self {
        Self { conflict: Some(Box::new(conflict)), ..Self::new(ErrorKind::Conflict, message) }
    }

    /// The conflict of a delete by row id with the commit that inserted the row.
    pub fn from_inserted_row(
        winning_version: Version,
        row_id: RowId,
        base_version: Version,
    ) -> Self {
        Self::from_conflict(
            Conflict { winning_version, key: None, row_id: Some(row_id) },
            format!(
                "version {winning_version} inserted row {row_id} after base version {base_version}"
            ),
        )
    }
}

/// Builds an [`Error`]: `error!(TableNotFound, "table {name} does not exist")`.
#[macro_export]
macro_rules! error {
    ($kind:ident, $($argument:tt)*) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($argument)*))
    };
}

/// Returns an [`Error`] unless the condition holds.
#[macro_export]
macro_rules! ensure {
    ($condition:expr, $kind:ident, $($argument:tt)*) => {
        if !$condition {
            return Err($crate::error!($kind, $($argument)*));
        }
    };
}
