//! The object store client: rate control with priorities, retries, hedging and shared uploads.

mod config;
mod executor;
mod limiter;
mod shared_upload;
mod store;
mod upload;

pub use config::StoreConfig;
pub use limiter::Priority;
pub use shared_upload::SharedUploader;
pub use store::{ObjectInfo, Store, StoreStatistics};
pub use upload::Upload;
