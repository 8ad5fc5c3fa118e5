//! The computations of a search: row filters, distances, and scans of IVF partitions. It does no
//! I/O and knows no table versions.

mod centroids;
mod column;
mod filter;
mod query;
mod top_k;
mod vectors;

pub use centroids::Centroids;
pub use column::{VectorColumn, convert_to_floats};
pub use filter::{ColumnPath, ColumnValues, Filter};
pub use query::{Metric, Query};
pub use top_k::{Neighbor, TopK};
pub use vectors::{Quantizer, Vectors};

/// Ends the message of an error for a search that only a query engine can run.
pub const ENGINE_ADVICE: &str =
    "run it in a Lance client instead, such as the dataset that snapshot.to_lance() returns";
