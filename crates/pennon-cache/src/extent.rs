//! Extents and their keys.

use bytes::Bytes;

/// An immutable list of records: rows, or byte pages. Aim for at most [`Extent::TARGET_BYTES`].
/// A record is the unit of lookup and of disk reads.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    data: Bytes,
    offsets: std::sync::Arc<[u32]>,
}

impl Extent {
    /// The size that suits both tiers.
    pub const TARGET_BYTES: usize = pennon_core::TARGET_EXTENT_BYTES;

    /// Record `i` is `data[offsets[i]..offsets[i + 1]]`, so there is one more offset than there
    /// are records. The first offset need not be 0.
    ///
    /// # Panics
    /// If `offsets` is empty, decreases, or exceeds the length of `data`.
    pub fn new(data: Bytes, offsets: Vec<u32>) -> Self {
        assert!(!offsets.is_empty() && offsets.is_sorted(), "extent offsets must be ascending");
        let (start, end) = (offsets[0], offsets[offsets.len() - 1]);
        let data = data.slice(start as usize..end as usize);
        Self { data, offsets: offsets.iter().map(|offset| offset - start).collect() }
    }

    /// Copies `records` into a new extent.
    pub fn from_records<R: AsRef<[u8]>>(records: &[R]) -> Self {
        let mut data = Vec::with_capacity(records.iter().map(|record| record.as_ref().len()).sum());
        let mut offsets = vec![0];
        for record in records {
            data.extend_from_slice(record.as_ref());
            offsets.push(u32::try_from(data.len()).expect("an extent must be under 4 GiB"));
        }
        Self::new(data.into(), offsets)
    }

    /// An extent whose only record is `record`.
    pub fn from_record(record: Bytes) -> Self {
        let length = u32::try_from(record.len()).expect("an extent must be under 4 GiB");
        Self::new(record, vec![0, length])
    }

    /// Splits `data` into records of `record_bytes`. The last one may be shorter.
    pub fn from_chunks(data: Bytes, record_bytes: usize) -> Self {
        let length = u32::try_from(data.len()).expect("an extent must be under 4 GiB");
        Self::new(data, (0..length).step_by(record_bytes).chain([length]).collect())
    }

    pub fn get_record_count(&self) -> u32 {
        self.offsets.len() as u32 - 1
    }

    pub fn get_record(&self, index: u32) -> Option<Bytes> {
        let bounds = self.offsets.get(index as usize..index as usize + 2)?;
        Some(self.data.slice(bounds[0] as usize..bounds[1] as usize))
    }

    pub fn iter_records(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.offsets.windows(2).map(|bounds| &self.data[bounds[0] as usize..bounds[1] as usize])
    }

    /// All records, concatenated.
    pub fn get_data(&self) -> &Bytes {
        &self.data
    }

    /// The start of each record in [`Self::get_data`], then the end of the last.
    pub fn get_offsets(&self) -> &[u32] {
        &self.offsets
    }
}
