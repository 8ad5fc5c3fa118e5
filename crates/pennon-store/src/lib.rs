//! The object store client: rate control with priorities, retries, hedging and shared uploads.

mod bucket_requests;
mod conditional;
mod config;
mod credentials;
mod delete_intents;
mod deletion;
mod error;
mod executor;
mod file_reads;
mod identity;
mod late_writes;
mod limiter;
mod listing;
mod prefix_limits;
mod range_client;
mod shared_trailer;
mod shared_upload;
mod store;
mod upload;

pub use config::StoreConfig;
pub use deletion::FailedDelete;
pub use file_reads::may_be_erased;
pub use identity::{IDENTITY_KEY, OWNER_KEY};
pub use late_writes::LATE_WRITE_LIFETIME;
pub use limiter::Priority;
pub use listing::MultipartUploadInfo;
pub use shared_trailer::FileOwner;
pub use shared_upload::SharedUploader;
pub use store::{ObjectInfo, Store, StoreStatistics};
pub use upload::{Upload, parse_part_e_tag};
