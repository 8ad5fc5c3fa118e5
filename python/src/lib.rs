//! The native module of the `pennon` package. `pennon/_native.pyi` describes its interface.
//!
//! Each method that sends a request returns a [`call::Call`], which Python awaits.
//! No thread of this module ever takes the GIL.

mod allocator;
mod arrow_capsules;
mod arrow_import;
mod call;
mod client;
mod completion;
mod conversion;
mod encoding;
mod executor;
mod flat_export;
mod lock;
mod search;
mod table;
mod wake_queue;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::{
        arrow_capsules::ArrowSchema,
        call::Call,
        client::{Client, connect},
        completion::CompletionQueue,
        conversion::{Keys, convert_keys},
        encoding::{EncodedRows, encode_rows},
        search::{search_snapshot, search_table},
        table::{Lease, Snapshot, Table},
    };

    #[pymodule_init]
    fn initialize_module(module: &pyo3::Bound<'_, pyo3::types::PyModule>) -> pyo3::PyResult<()> {
        crate::arrow_capsules::import_pyarrow(module.py())
    }

    #[pymodule_export]
    const MAX_TYPE_DEPTH: usize = pennon_rows::MAX_TYPE_DEPTH;

    #[pymodule_export]
    const MIN_FLOAT_BITS_METADATA: &str = pennon_rows::MIN_FLOAT_BITS_METADATA;
}
