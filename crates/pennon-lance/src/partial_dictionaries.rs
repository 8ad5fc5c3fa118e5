//! Reads rows whose dictionaries are too large to decode whole, which is all that Lance can do.
//!
//! Lance reads the rows twice, with metadata that moves each dictionary to a range beyond the end of
//! its file. The first time, each entry there is a marker with its own number, so the rows show which
//! entries they use. The second time, those entries have their values, and the others are empty.
//!
//! Only a valid block with the current header is accepted. The caller leaves any other to Lance.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use arrow::{
    array::{Array, AsArray, RecordBatch, make_array},
    datatypes::DataType::{Binary, BinaryView, LargeBinary, LargeUtf8, Utf8, Utf8View},
};
use bytes::Bytes;
use lance_encoding::decoder::{ColumnInfo, PageInfo};
use lance_file::reader::{BufferDescriptor, CachedFileMetadata};
use pennon_core::{DataFile, Result, ensure};

use crate::{
    FileSource, ValueLimit,
    stored_dictionary::{STREAM_BYTES, StoredDictionary},
    utf8_stream::Utf8Validator,
};

/// A dictionary that takes less in its file is decoded whole.
const MIN_STORED_BYTES: u64 = 4 << 10;
/// The dictionary with the index `i` starts at `FIRST_OFFSET + i * OFFSET_STEP`.
const FIRST_OFFSET: u64 = 1 << 60;
const OFFSET_STEP: u64 = 1 << 40;
/// A marker is this byte and a number in base 128, so it is valid UTF-8. A real value of that form
/// only causes an unused entry to be read.
const MARKER_PREFIX: u8 = 1;
const MARKER_DIGIT_COUNT: usize = 6;
const MARKER_BYTES: usize = 1 + MARKER_DIGIT_COUNT;

#[derive(Clone)]
struct Dictionary {
    stored: StoredDictionary,
    file_index: usize,
    offset_bytes: usize,
    /// The numbers of its markers.
    numbers: Range<u64>,
    /// The block with the values that the rows use. `None` stands for that with the markers.
    block: Option<Bytes>,
}

/// A block has the bits of an offset, the start of the values, the offsets and the values.
impl Dictionary {
    fn get_values_start(&self) -> usize {
        (self.stored.entry_count as usize + 3) * self.offset_bytes
    }

    fn get_block_bytes(&self) -> usize {
        let marker_bytes = self.stored.entry_count as usize * MARKER_BYTES;
        self.block.as_ref().map_or(self.get_values_start() + marker_bytes, Bytes::len)
    }

    /// A block up to its values, with the capacity for `value_bytes` of them.
    fn start_block(&self, sizes: impl Iterator<Item = u64>, value_bytes: usize) -> Vec<u8> {
        let mut block = Vec::with_capacity(self.get_values_start() + value_bytes);
        let offsets = sizes.scan(0, |offset, size_bytes| {
            *offset += size_bytes;
            Some(*offset)
        });
        let header = [8 * self.offset_bytes as u64, self.get_values_start() as u64, 0];
        for word in header.into_iter().chain(offsets) {
            block.extend_from_slice(&word.to_le_bytes()[..self.offset_bytes]);
        }
        block
    }

    fn build_marker_block(&self) -> Bytes {
        let sizes = self.numbers.clone().map(|_| MARKER_BYTES as u64);
        let mut block = self.start_block(sizes, self.get_block_bytes() - self.get_values_start());
        for number in self.numbers.clone() {
            block.push(MARKER_PREFIX);
            block.extend((0..MARKER_DIGIT_COUNT).rev().map(|it| (number >> (7 * it)) as u8 & 0x7F));
        }
        block.into()
    }

    /// The stored block up to its values.
    async fn read_offsets(&self, source: &dyn FileSource, file: &DataFile) -> Result<Vec<u8>> {
        let (range, mut words) = (0..self.get_values_start() as u64, Vec::new());
        let ranges = std::slice::from_ref(&range);
        let block_bytes = self.stored.append_ranges(source, file, ranges, &mut words, None).await?;
        let offsets = (0..=self.stored.entry_count).map(|index| self.get_offset(&words, index));
        ensure!(
            words.starts_with(&self.start_block(std::iter::empty(), 0)[..3 * self.offset_bytes])
                && offsets.is_sorted()
                && self.get_offset(&words, self.stored.entry_count)
                    <= block_bytes.min(OFFSET_STEP / 2),
            Internal,
            "a dictionary of data file {} has an unknown header or invalid offsets",
            file.id
        );
        Ok(words)
    }

    /// Where the entry at `index` starts in the stored block, which starts with `words`.
    fn get_offset(&self, words: &[u8], index: u64) -> u64 {
        let bytes = words[(index as usize + 2) * self.offset_bytes..][..self.offset_bytes].iter();
        let offset = bytes.rev().fold(0_u64, |word, byte| word << 8 | u64::from(*byte));
        offset.saturating_add(self.get_values_start() as u64)
    }

    /// Appends the stored bytes at `ranges` to `block`. With `is_text`, all entries of a compressed
    /// dictionary must be UTF-8: an invalid one may be the only evidence of corruption in others.
    async fn append_values(
        &self,
        (source, file): (&dyn FileSource, &DataFile),
        (words, is_text): (&[u8], bool),
        ranges: &[Range<u64>],
        block: &mut Vec<u8>,
    ) -> Result<()> {
        let boundary_count = if is_text { self.stored.entry_count + 1 } else { 0 };
        let mut validator =
            Utf8Validator::new((0..boundary_count).map(|index| self.get_offset(words, index)));
        let mut inspect = |data: &[u8]| validator.validate_chunk(data);
        self.stored.append_ranges(source, file, ranges, block, Some(&mut inspect)).await?;
        ensure!(
            validator.is_valid(),
            Internal,
            "a dictionary of data file {} has invalid UTF-8",
            file.id
        );
        Ok(())
    }
}

/// How the rows use one entry.
#[derive(Default)]
struct EntryUse {
    count: u64,
    is_text: bool,
}

/// The large dictionaries of the files of one fragment, for one read.
#[derive(Clone)]
pub(crate) struct PartialDictionaries(Vec<Dictionary>);

impl PartialDictionaries {
    /// `files` has the dictionaries of each file.
    pub fn new(files: &[Vec<StoredDictionary>]) -> Self {
        let mut dictionaries = Vec::<Dictionary>::new();
        for (file_index, file) in files.iter().enumerate() {
            for stored in file {
                let stored_bytes = stored.get_stored_bytes();
                // The bound on `entry_count` keeps a corrupt one from deciding an allocation.
                if let Some(offset_bytes) = stored.get_offset_bytes()
                    && (MIN_STORED_BYTES.max(stored.entry_count)..1 << 32).contains(&stored_bytes)
                {
                    let start = dictionaries.last().map_or(0, |last| last.numbers.end);
                    let (stored, numbers) = (stored.clone(), start..start + stored.entry_count);
                    let block = None;
                    dictionaries.push(Dictionary {
                        stored,
                        file_index,
                        offset_bytes,
                        numbers,
                        block,
                    });
                }
            }
        }
        Self(dictionaries)
    }

    /// The memory of the read, beside the values that it uses. It assumes that the rows span two pages.
    pub fn estimate_overhead_bytes(&self) -> usize {
        STREAM_BYTES + 2 * self.0.iter().map(Dictionary::get_block_bytes).max().unwrap_or(0)
    }

    /// The metadata that Lance must use for the file at `file_index`.
    pub fn relocate_metadata(
        &self,
        file_index: usize,
        metadata: &CachedFileMetadata,
    ) -> CachedFileMetadata {
        let dictionaries = (0..).zip(&self.0).filter(|(_, it)| it.file_index == file_index);
        let dictionaries: BTreeMap<_, _> =
            dictionaries.map(|(index, it)| (it.stored.range.start, (index, it))).collect();
        let relocate_page = |page: &PageInfo| {
            let stored = StoredDictionary::from_page(page);
            match stored.and_then(|stored| dictionaries.get(&stored.range.start)) {
                Some((index, dictionary)) => {
                    let start = FIRST_OFFSET + index * OFFSET_STEP;
                    let range = start..start + dictionary.get_block_bytes() as u64;
                    dictionary.stored.relocate_page(page, range)
                }
                None => PageInfo {
                    encoding: page.encoding.clone(),
                    buffer_offsets_and_sizes: page.buffer_offsets_and_sizes.clone(),
                    ..*page
                },
            }
        };
        let relocate_column = |column: &Arc<ColumnInfo>| {
            let page_infos = column.page_infos.iter().map(relocate_page).collect();
            Arc::new(ColumnInfo { page_infos, ..ColumnInfo::clone(column) })
        };
        CachedFileMetadata {
            file_schema: metadata.file_schema.clone(),
            column_metadatas: metadata.column_metadatas.clone(),
            column_infos: metadata.column_infos.iter().map(relocate_column).collect(),
            file_buffers: metadata
                .file_buffers
                .iter()
                .map(|it| BufferDescriptor { ..*it })
                .collect(),
            retained_global_buffers: metadata.retained_global_buffers.clone(),
            ..*metadata
        }
    }

    /// `None` unless `range` is that of a relocated dictionary.
    pub fn get_block(&self, range: &Range<u64>) -> Option<Bytes> {
        let offset = range.start.checked_sub(FIRST_OFFSET)?;
        let dictionary = self.0.get((offset / OFFSET_STEP) as usize)?;
        let is_whole = offset.is_multiple_of(OFFSET_STEP)
            && range.end - range.start == dictionary.get_block_bytes() as u64;
        is_whole
            .then(|| dictionary.block.clone().unwrap_or_else(|| dictionary.build_marker_block()))
    }

    /// Reads the entries whose markers are in `batches`, unless they exceed `limit`.
    pub async fn load_entries(
        mut self,
        batches: &[RecordBatch],
        (source, files): (&dyn FileSource, &[DataFile]),
        limit: &ValueLimit,
    ) -> Result<Self> {
        let mut use_counts = BTreeMap::new();
        for column in batches.iter().flat_map(RecordBatch::columns) {
            count_markers(column, &mut use_counts);
        }
        let (row_count, mut total_bytes) = (batches.iter().map(RecordBatch::num_rows).sum(), 0_u64);
        for dictionary in &mut self.0 {
            let (entries, file) =
                (use_counts.range(dictionary.numbers.clone()), &files[dictionary.file_index]);
            let numbers: Vec<u64> = entries.clone().map(|(number, _)| *number).collect();
            if numbers.is_empty() {
                continue;
            }
            let words = dictionary.read_offsets(source, file).await?;
            let get_offset =
                |number: u64| dictionary.get_offset(&words, number - dictionary.numbers.start);
            let ranges: Vec<_> =
                numbers.iter().map(|it| get_offset(*it)..get_offset(it + 1)).collect();
            let is_text = entries.clone().any(|(_, entry_use)| entry_use.is_text);
            let sizes: Vec<_> = ranges.iter().map(|range| range.end - range.start).collect();
            for (size_bytes, (_, entry_use)) in sizes.iter().zip(entries) {
                total_bytes =
                    total_bytes.saturating_add(size_bytes.saturating_mul(entry_use.count));
            }
            ensure!(
                sizes.iter().all(|size_bytes| *size_bytes <= u64::from(u32::MAX)),
                Internal,
                "a dictionary of data file {} has an entry of over 4 GiB",
                file.id
            );
            limit.check_rows(total_bytes as usize, row_count)?;
            let get_size = |number| numbers.binary_search(&number).map_or(0, |index| sizes[index]);
            let value_bytes = sizes.iter().sum::<u64>() as usize;
            let mut block =
                dictionary.start_block(dictionary.numbers.clone().map(get_size), value_bytes);
            dictionary
                .append_values((source, file), (&words, is_text), &ranges, &mut block)
                .await?;
            dictionary.block = Some(block.into());
        }
        Ok(self)
    }
}

/// Counts the uses of each marker in `array`, at any depth.
fn count_markers(array: &dyn Array, use_counts: &mut BTreeMap<u64, EntryUse>) {
    let mut count_value = |array: &dyn Array, index: usize| {
        if let Some([MARKER_PREFIX, digits @ ..]) = get_bytes(array, index)
            && digits.len() == MARKER_DIGIT_COUNT
        {
            let number = digits.iter().fold(0, |number, digit| number << 7 | u64::from(*digit));
            let entry_use = use_counts.entry(number).or_default();
            entry_use.count += 1;
            entry_use.is_text |= matches!(array.data_type(), Utf8 | LargeUtf8 | Utf8View);
        }
    };
    if let Some(dictionary) = array.as_any_dictionary_opt() {
        if !dictionary.values().is_empty() {
            let keys = dictionary.normalized_keys().into_iter().enumerate();
            keys.filter(|(index, _)| array.is_valid(*index))
                .for_each(|(_, key)| count_value(dictionary.values(), key));
        }
        if !dictionary.values().data_type().is_nested() {
            return;
        }
    }
    match array.to_data().child_data() {
        [] => (0..array.len())
            .filter(|index| array.is_valid(*index))
            .for_each(|index| count_value(array, index)),
        children => {
            children.iter().for_each(|child| count_markers(&make_array(child.clone()), use_counts))
        }
    }
}

/// `None` unless `array` has strings or binary values.
fn get_bytes(array: &dyn Array, index: usize) -> Option<&[u8]> {
    Some(match array.data_type() {
        Utf8 => array.as_string::<i32>().value(index).as_bytes(),
        LargeUtf8 => array.as_string::<i64>().value(index).as_bytes(),
        Utf8View => array.as_string_view().value(index).as_bytes(),
        Binary => array.as_binary::<i32>().value(index),
        LargeBinary => array.as_binary::<i64>().value(index),
        BinaryView => array.as_binary_view().value(index),
        _ => return None,
    })
}
