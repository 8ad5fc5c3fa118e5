//! The contents of rows.

use std::sync::Arc;

use arrow::{
    array::{FixedSizeListArray, Float32Array, Int64Array, RecordBatch, StringArray},
    buffer::{Buffer, OffsetBuffer, ScalarBuffer},
    datatypes::{DataType, Field, Schema, SchemaRef},
};
use pennon_proto::service::RowSelector;

use super::{
    Generator,
    random::{GOLDEN_GAMMA, mix_bits},
};
use crate::{service::select_multiplied_keys, workload::Columns};

pub const KEY_COLUMN: &str = "id";

/// 0 for a loaded row, `i + 1` for a row written by commit `i`.
pub type Generation = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Column {
    Vector,
    Text,
    Metadata,
}

impl Column {
    pub fn get_name(self) -> &'static str {
        ["vector", "text", "metadata"][self as usize]
    }
}

impl Columns {
    /// The names to request. `None` selects all columns, the key included.
    pub fn get_projection(self) -> Option<Vec<String>> {
        let names = self.list_columns().iter().map(|column| column.get_name().to_owned());
        (self != Self::All).then(|| names.collect())
    }

    /// The columns of a projection, without the key.
    pub fn list_columns(self) -> &'static [Column] {
        match self {
            Self::All => &[Column::Vector, Column::Text, Column::Metadata],
            Self::Text => &[Column::Text, Column::Metadata],
            Self::Vector => &[Column::Vector],
        }
    }
}

/// One column of one row. Any part of it can be generated without the rest.
#[derive(Clone, Copy)]
pub struct ColumnValue {
    row_seed: u64,
    column: Column,
    pub length: usize,
}

impl ColumnValue {
    /// The 8 bytes from offset `8 * index`, little-endian.
    #[inline(always)]
    fn get_word(self, index: usize) -> u64 {
        let position = ((self.column as u64) << 32) + index as u64;
        let word = mix_bits(self.row_seed.wrapping_add(position.wrapping_mul(GOLDEN_GAMMA)));
        if self.column != Column::Vector {
            return (word & 0x0F0F_0F0F_0F0F_0F0F) + 0x6161_6161_6161_6161;
        }
        let convert = |half: u32| ((half >> 8) as f32 / (1 << 23) as f32 - 1.0).to_bits();
        u64::from(convert(word as u32)) | u64::from(convert((word >> 32) as u32)) << 32
    }

    /// The first and the last 8 bytes. A shorter value is padded with zeros, as [`read_edges`] does.
    #[inline]
    pub fn get_edges(self) -> [u64; 2] {
        let first_word = self.get_word(0);
        let Some(last_offset) = self.length.checked_sub(8) else {
            return [first_word & ((1 << (8 * self.length)) - 1); 2];
        };
        let (index, shift) = (last_offset / 8, last_offset % 8 * 8);
        let words = u128::from(self.get_word(index + 1)) << 64 | u128::from(self.get_word(index));
        [first_word, (words >> shift) as u64]
    }

    pub fn append_bytes(self, output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + self.length.next_multiple_of(8), 0);
        let words = output[start..].as_chunks_mut::<8>().0;
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx512dq") {
            // SAFETY: the processor has the feature.
            unsafe { self.fill_words_with_avx512(words) };
            return output.truncate(start + self.length);
        }
        self.fill_words(words);
        output.truncate(start + self.length);
    }

    #[inline(always)]
    fn fill_words(self, words: &mut [[u8; 8]]) {
        for (index, word) in words.iter_mut().enumerate() {
            *word = self.get_word(index).to_le_bytes();
        }
    }

    /// Older vector instructions have no 64-bit multiplication.
    #[cfg(target_arch = "x86_64")]
    #[target_feature(enable = "avx512dq")]
    fn fill_words_with_avx512(self, words: &mut [[u8; 8]]) {
        self.fill_words(words);
    }
}

/// The first and the last 8 bytes of a value.
pub fn read_edges(value: &[u8]) -> [u64; 2] {
    match (value.first_chunk(), value.last_chunk()) {
        (Some(first), Some(last)) => [u64::from_le_bytes(*first), u64::from_le_bytes(*last)],
        _ => [value.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)); 2],
    }
}

pub(super) fn build_schema(vector_dims: u32) -> SchemaRef {
    let vector_type = DataType::new_fixed_size_list(DataType::Float32, vector_dims as i32, true);
    Arc::new(Schema::new(vec![
        Field::new(KEY_COLUMN, DataType::Int64, false),
        Field::new(Column::Vector.get_name(), vector_type, false),
        Field::new(Column::Text.get_name(), DataType::Utf8, false),
        Field::new(Column::Metadata.get_name(), DataType::Utf8, false),
    ]))
}

impl Generator {
    pub fn get_key(&self, id: u64) -> i64 {
        id.wrapping_mul(self.workload.data.get_key_multiplier()) as i64
    }

    pub fn select_keys(&self, ids: &[u64]) -> RowSelector {
        select_multiplied_keys(ids, self.workload.data.get_key_multiplier())
    }

    /// The columns of a row, indexed by [`Column`].
    #[inline]
    pub fn get_row(&self, table: u32, id: u64, generation: Generation) -> [ColumnValue; 3] {
        let table = &self.tables[table as usize];
        let row_seed = table.row_hash.add_argument(id).draw_integer(generation.into());
        let length_hash = table.text_length_hash.add_argument(id).add_argument(generation.into());
        [
            (Column::Vector, 4 * self.workload.data.vector_dims as usize),
            (Column::Text, length_hash.pick_integer(&self.workload.data.text_bytes) as usize),
            (Column::Metadata, self.workload.data.metadata_bytes.into()),
        ]
        .map(|(column, length)| ColumnValue { row_seed, column, length })
    }

    pub fn build_batch(&self, table: u32, ids: &[u64], generation: Generation) -> RecordBatch {
        let rows: Vec<_> = ids.iter().map(|&id| self.get_row(table, id, generation)).collect();
        let concatenate = |column: Column| {
            let values = rows.iter().map(|row| row[column as usize]);
            let byte_count: usize = values.clone().map(|value| value.length).sum();
            let mut bytes = Vec::with_capacity(byte_count + 8);
            values.for_each(|value| value.append_bytes(&mut bytes));
            bytes
        };
        let build_strings = |column: Column| {
            let offsets =
                OffsetBuffer::from_lengths(rows.iter().map(|row| row[column as usize].length));
            Arc::new(StringArray::new(offsets, Buffer::from_vec(concatenate(column)), None))
        };
        // The copy aligns the buffer for `f32`.
        let floats = ScalarBuffer::from(Buffer::from_slice_ref(concatenate(Column::Vector)));
        let vectors = FixedSizeListArray::new(
            Arc::new(Field::new_list_field(DataType::Float32, true)),
            self.workload.data.vector_dims as i32,
            Arc::new(Float32Array::new(floats, None)),
            None,
        );
        let keys = Int64Array::from_iter_values(ids.iter().map(|&id| self.get_key(id)));
        RecordBatch::try_new(
            self.schema.clone(),
            vec![
                Arc::new(keys),
                Arc::new(vectors),
                build_strings(Column::Text),
                build_strings(Column::Metadata),
            ],
        )
        .expect("the columns match the schema")
    }
}
