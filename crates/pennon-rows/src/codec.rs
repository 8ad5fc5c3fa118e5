//! The codec of one schema, and projections of it.

use std::{ops::Range, sync::Arc};

use arrow::{
    array::{RecordBatch, RecordBatchOptions},
    datatypes::{Schema, SchemaRef},
};
use bytes::Bytes;
use pennon_core::{Error, Result, ensure, error};
use smallvec::SmallVec;

use crate::{
    decode::decode_children,
    encode::ColumnEncoder,
    layout::{Layout, Shape, measure_decoded_slots},
};

/// Consecutive rows in one buffer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedRows {
    pub data: Bytes,
    /// Row `i` is `data[offsets[i]..offsets[i + 1]]`. The first offset is 0.
    pub offsets: Vec<u32>,
}

impl EncodedRows {
    pub fn get_row_count(&self) -> usize {
        self.offsets.len().saturating_sub(1)
    }

    pub fn get_row(&self, index: usize) -> &[u8] {
        &self.data[self.offsets[index] as usize..self.offsets[index + 1] as usize]
    }

    pub fn iter_rows(&self) -> impl ExactSizeIterator<Item = &[u8]> + Clone {
        (0..self.get_row_count()).map(|index| self.get_row(index))
    }
}

/// Converts between record batches of one schema and rows.
#[derive(Clone, Debug)]
pub struct RowCodec {
    schema: SchemaRef,
    pub(crate) columns: Vec<Layout>,
}

impl RowCodec {
    /// Fails for the Arrow types that Lance does not store: unions, run ends and list views.
    pub fn new(schema: SchemaRef) -> Result<Self> {
        let columns = schema.fields().iter().map(|field| {
            Layout::new(field.data_type()).map_err(|error| name_column(field.name(), error))
        });
        Ok(Self { columns: columns.collect::<Result<_>>()?, schema })
    }

    pub fn get_schema(&self) -> &SchemaRef {
        &self.schema
    }

    /// `batch` must have the codec's columns in order, and encode to less than 4 GiB.
    pub fn encode_batch(&self, batch: &RecordBatch) -> Result<EncodedRows> {
        let (expected_count, actual_count) = (self.columns.len(), batch.num_columns());
        ensure!(
            expected_count == actual_count,
            InvalidInput,
            "expected {expected_count} columns, got {actual_count}"
        );
        let encoders = self.columns.iter().zip(batch.columns()).zip(self.schema.fields()).map(
            |((layout, array), field)| {
                ColumnEncoder::new(layout, array).map_err(|error| name_column(field.name(), error))
            },
        );
        let encoders = encoders.collect::<Result<Vec<_>>>()?;
        let mut size_bytes = 0;
        let mut offsets = Vec::with_capacity(batch.num_rows() + 1);
        offsets.push(0);
        for index in 0..batch.num_rows() {
            encoders.iter().for_each(|encoder| encoder.write_slot(index, &mut size_bytes));
            offsets.push(size_bytes as u32);
        }
        ensure!(
            size_bytes < u32::MAX as usize,
            LimitExceeded,
            "a record batch of {size_bytes} bytes exceeds the limit of 4 GiB"
        );
        let mut data = Vec::with_capacity(size_bytes);
        for index in 0..batch.num_rows() {
            encoders.iter().for_each(|encoder| encoder.write_slot(index, &mut data));
        }
        Ok(EncodedRows { data: data.into(), offsets })
    }

    /// Validates its input: any bytes give a valid batch or an error.
    pub fn decode_rows(&self, rows: &[impl AsRef<[u8]>]) -> Result<RecordBatch> {
        let values: SmallVec<[_; 16]> = rows.iter().map(|row| Some(row.as_ref())).collect();
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        decode_children(&self.columns, &values)
            .and_then(|arrays| {
                RecordBatch::try_new_with_options(self.schema.clone(), arrays, &options)
            })
            .map_err(|error| error!(Internal, "cannot decode {} rows: {error}", rows.len()))
    }

    /// The number of leading `rows` that first reach `max_bytes` once decoded, and about their
    /// decoded size. A null takes a few bytes in a row, and its type's whole width in an array.
    pub fn measure_leading_rows(
        &self,
        rows: &[impl AsRef<[u8]>],
        max_bytes: usize,
    ) -> (usize, usize) {
        let (mut row_count, mut size_bytes) = (0, 0_usize);
        while row_count < rows.len() && size_bytes < max_bytes {
            let row = rows[row_count].as_ref();
            let row_bytes = measure_decoded_slots(&self.columns, row).max(row.len());
            (row_count, size_bytes) = (row_count + 1, size_bytes.saturating_add(row_bytes));
        }
        (row_count, size_bytes)
    }

    /// The little-endian bytes of a fixed-width value, the bytes of a string or binary value, or
    /// the packed elements of a fixed-size list. `None` for a null value or a malformed row.
    pub fn get_column<'a>(&self, row: &'a [u8], column_index: usize) -> Option<&'a [u8]> {
        self.iter_columns(row).nth(column_index)?
    }

    /// [`Self::get_column`] for each column in turn. It ends early if the row is malformed.
    #[inline]
    pub fn iter_columns<'a>(&self, mut row: &'a [u8]) -> impl Iterator<Item = Option<&'a [u8]>> {
        self.columns.iter().map_while(move |layout| {
            Some(layout.split_slot(&mut row)?.and_then(|value| match &layout.shape {
                Shape::List { element, fixed_size: Some(size) } => {
                    let width = element.get_packed_width();
                    width.map_or(Some(value), |width| value.get(..size * width))
                }
                _ => Some(value),
            }))
        })
    }

    /// Selects top-level columns, in the order of `column_names`.
    pub fn project(&self, column_names: &[String]) -> Result<Projection> {
        let mut column_indices = Vec::new();
        for name in column_names {
            let (index, _) = self.schema.fields().find(name).ok_or_else(|| {
                let names: Vec<_> = self.schema.fields().iter().map(|field| field.name()).collect();
                error!(ColumnNotFound, "column {name:?} does not exist; the columns are {names:?}")
            })?;
            ensure!(!column_indices.contains(&index), InvalidInput, "column {name:?} is repeated");
            column_indices.push(index);
        }
        let fields: Vec<_> =
            column_indices.iter().map(|&index| self.schema.fields()[index].clone()).collect();
        let codec = Self {
            schema: Arc::new(Schema::new_with_metadata(fields, self.schema.metadata().clone())),
            columns: column_indices.iter().map(|&index| self.columns[index].clone()).collect(),
        };
        let source_column_count = column_indices.iter().max().map_or(0, |index| index + 1);
        let source_columns = self.columns[..source_column_count].to_vec();
        Ok(Projection { codec, source_columns, column_indices })
    }
}

fn name_column(name: &str, error: Error) -> Error {
    Error::new(error.kind, format!("column {name:?}: {error}"))
}

/// Cuts rows of one schema into rows of some of its columns, without decoding them.
#[derive(Clone, Debug)]
pub struct Projection {
    codec: RowCodec,
    /// The source's columns up to the last selected one.
    source_columns: Vec<Layout>,
    column_indices: Vec<usize>,
}

impl Projection {
    /// The codec of the projected rows.
    pub fn get_codec(&self) -> &RowCodec {
        &self.codec
    }

    /// The index of each selected column in the source schema.
    pub fn get_column_indices(&self) -> &[usize] {
        &self.column_indices
    }

    /// The ranges of `row` whose concatenation is the projected row. Adjacent ranges are merged.
    pub fn find_ranges(&self, row: &[u8]) -> Result<SmallVec<[Range<usize>; 4]>> {
        let mut slot_offsets = SmallVec::<[usize; 16]>::from_slice(&[0]);
        let mut remainder = row;
        for layout in &self.source_columns {
            layout
                .split_slot(&mut remainder)
                .ok_or_else(|| error!(Internal, "a row of {} bytes is malformed", row.len()))?;
            slot_offsets.push(row.len() - remainder.len());
        }
        let mut ranges = SmallVec::<[Range<usize>; 4]>::new();
        for &index in &self.column_indices {
            match ranges.last_mut() {
                Some(range) if range.end == slot_offsets[index] => {
                    range.end = slot_offsets[index + 1]
                }
                _ => ranges.push(slot_offsets[index]..slot_offsets[index + 1]),
            }
        }
        Ok(ranges)
    }

    /// The projected row. It shares the memory of `row` if the selected columns are consecutive.
    pub fn project_row(&self, row: &Bytes) -> Result<Bytes> {
        let ranges = self.find_ranges(row)?;
        if let [range] = ranges.as_slice() {
            return Ok(row.slice(range.clone()));
        }
        let slices: SmallVec<[_; 4]> = ranges.into_iter().map(|range| &row[range]).collect();
        Ok(slices.concat().into())
    }
}
