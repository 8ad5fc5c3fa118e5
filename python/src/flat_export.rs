//! A [`FlatBatch`] as a struct array of Arrow's C data interface.
//!
//! The root owns all memory, so a consumer must not move a child out of it. pyarrow does not.

use std::ptr::{null, null_mut};

use arrow::ffi::FFI_ArrowArray;
use pennon_rows::FlatBatch;

/// `struct ArrowArray`, whose fields arrow-rs keeps private.
#[repr(C)]
struct CArray {
    length: i64,
    null_count: i64,
    offset: i64,
    buffer_count: i64,
    child_count: i64,
    buffers: *const *const u8,
    children: *mut *mut CArray,
    dictionary: *mut CArray,
    release: Option<unsafe extern "C" fn(*mut CArray)>,
    /// Null except in the root.
    private_data: *mut Owner,
}

impl CArray {
    fn new(length: usize, null_count: usize, buffer_count: i64) -> Self {
        Self {
            length: length as i64,
            null_count: null_count as i64,
            offset: 0,
            buffer_count,
            child_count: 0,
            buffers: null(),
            children: null_mut(),
            dictionary: null_mut(),
            release: Some(release_array),
            private_data: null_mut(),
        }
    }
}

struct Column {
    array: CArray,
    buffers: [*const u8; 3],
    /// These three are used only by a fixed-size list.
    elements: CArray,
    element_buffers: [*const u8; 2],
    children: [*mut CArray; 1],
}

/// The arrays point into these allocations.
struct Owner {
    _batch: FlatBatch,
    _columns: Vec<Column>,
    _children: Vec<*mut CArray>,
    buffers: [*const u8; 1],
}

unsafe extern "C" fn release_array(array: *mut CArray) {
    // SAFETY: the consumer releases a valid array once, and only the root holds the `Box`.
    unsafe {
        (*array).release = None;
        if !(*array).private_data.is_null() {
            drop(Box::from_raw((*array).private_data));
        }
    }
}

pub fn export_flat_batch(batch: FlatBatch) -> FFI_ArrowArray {
    let row_count = batch.get_row_count();
    let get_address = |start: usize| batch.get_bytes()[start..].as_ptr();
    let mut columns = Vec::from_iter(batch.get_columns().iter().map(|column| {
        let validity = column.validity_start.map_or(null(), get_address);
        let values = get_address(column.values_start);
        let (buffers, buffer_count) = match (column.list_size, column.offsets_start) {
            (Some(_), _) => ([validity, null(), null()], 1),
            (None, None) => ([validity, values, null()], 2),
            (None, Some(start)) => ([validity, get_address(start), values], 3),
        };
        let child_count = column.list_size.is_some().into();
        Column {
            array: CArray {
                child_count,
                ..CArray::new(row_count, column.null_count, buffer_count)
            },
            buffers,
            elements: CArray::new(row_count * column.list_size.unwrap_or(0), 0, 2),
            element_buffers: [null(), values],
            children: [null_mut()],
        }
    }));
    let mut children = Vec::from_iter(columns.iter_mut().map(|column| {
        column.elements.buffers = column.element_buffers.as_ptr();
        column.children = [&raw mut column.elements];
        column.array.buffers = column.buffers.as_ptr();
        column.array.children = column.children.as_mut_ptr();
        &raw mut column.array
    }));
    let mut root = CArray::new(row_count, 0, 1);
    (root.child_count, root.children) = (children.len() as i64, children.as_mut_ptr());
    let owner = Owner { _batch: batch, _columns: columns, _children: children, buffers: [null()] };
    root.private_data = Box::into_raw(Box::new(owner));
    // SAFETY: the `Box` is valid. Both types have the layout of `struct ArrowArray`, and `root` is a
    // valid one until it is released: moving the batch and the vectors has not moved their contents.
    unsafe {
        root.buffers = (&raw const (*root.private_data).buffers).cast();
        std::mem::transmute(root)
    }
}
