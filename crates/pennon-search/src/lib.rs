//! The computations of a search: row filters, distances, and scans of IVF partitions. It does no
//! I/O and knows no table versions.

mod centroids;
mod clamping;
mod column;
mod entries;
mod filter;
mod query;
mod rotation;
mod sign_codes;
mod top_k;
mod vectors;

pub use centroids::{Centroids, Probe, ProbeOrder};
pub use column::{VectorColumn, convert_to_floats};
pub use entries::{CandidateSink, EntryBlock};
pub use filter::{ColumnPath, ColumnValues, Filter};
pub use query::{Metric, Query};
pub use top_k::{Neighbor, TopK};
pub use vectors::{ERROR_MARGIN_FACTOR, Quantizer, Vectors};

/// Ends the message of an error for a search that only a query engine can run.
pub const ENGINE_ADVICE: &str =
    "run it in a Lance client instead, such as the dataset that snapshot.to_lance() returns";
