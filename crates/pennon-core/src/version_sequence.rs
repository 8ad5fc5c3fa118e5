//! The lineage of a fragment's rows. A compacted fragment has one run for each small commit that
//! it absorbed, so runs are stored as variable-length differences, about two bytes each.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Version;

/// A lookup decodes at most about this many bytes.
const BLOCK_BYTES: usize = 256;

/// The end of a run, from which the next one is decoded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct RunEnd {
    byte_position: u32,
    row_offset: u32,
    version: Version,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct EncodedRuns {
    /// The row count and the version difference of each run.
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
    block_starts: Vec<RunEnd>,
    end: RunEnd,
}

/// One version for each row of a fragment, in offset order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionSequence {
    /// Every run but the last. The fragment of a small commit has one run and allocates nothing.
    earlier_runs: Option<Box<EncodedRuns>>,
    last_version: Version,
    row_count: u32,
}

impl VersionSequence {
    pub fn from_run(version: Version, row_count: u32) -> Self {
        let mut sequence = Self::default();
        sequence.push_run(version, row_count);
        sequence
    }

    pub fn push_run(&mut self, version: Version, row_count: u32) {
        if row_count == 0 {
            return;
        }
        if self.row_count > 0 && version != self.last_version {
            self.earlier_runs.get_or_insert_default().push_run(self.row_count, self.last_version);
        }
        self.last_version = version;
        self.row_count += row_count;
    }

    pub fn get_row_count(&self) -> u32 {
        self.row_count
    }

    pub fn get_heap_bytes(&self) -> usize {
        self.earlier_runs.as_deref().map_or(0, |runs| {
            size_of::<EncodedRuns>() + runs.bytes.len() + size_of_val(&runs.block_starts[..])
        })
    }

    pub fn get_version(&self, offset: u32) -> Option<Version> {
        self.find_run(offset).map(|(_, version)| version)
    }

    /// The offsets and the version of the run that holds `offset`.
    pub(crate) fn find_run(&self, offset: u32) -> Option<(Range<u32>, Version)> {
        let block_starts = self.earlier_runs.as_ref().map_or(&[][..], |runs| &runs.block_starts);
        let block_count = block_starts.partition_point(|start| start.row_offset <= offset);
        let start = block_starts[..block_count].last().copied().unwrap_or_default();
        self.iter_runs_from(start).find(|(offsets, _)| offset < offsets.end)
    }

    /// The offsets and the version of each run.
    pub fn iter_runs(&self) -> impl Iterator<Item = (Range<u32>, Version)> {
        self.iter_runs_from(RunEnd::default())
    }

    /// The version of each row.
    pub fn iter(&self) -> impl Iterator<Item = Version> {
        self.iter_runs().flat_map(|(offsets, version)| offsets.map(move |_| version))
    }

    fn iter_runs_from(&self, start: RunEnd) -> impl Iterator<Item = (Range<u32>, Version)> {
        let bytes = self.earlier_runs.as_ref().map_or(&[][..], |runs| &runs.bytes);
        let mut remainder = bytes.get(start.byte_position as usize..).unwrap_or_default();
        let (mut row_offset, mut version) = (start.row_offset, start.version);
        std::iter::from_fn(move || {
            let start_offset = row_offset;
            if let Ok(((row_count, difference), rest)) =
                postcard::take_from_bytes::<(u32, i64)>(remainder)
            {
                remainder = rest;
                row_offset = row_offset.saturating_add(row_count);
                version = Version(version.0.wrapping_add_signed(difference));
            } else {
                (row_offset, version) = (self.row_count, self.last_version);
            }
            (start_offset < row_offset).then_some((start_offset..row_offset, version))
        })
    }
}

impl EncodedRuns {
    fn push_run(&mut self, end_offset: u32, version: Version) {
        let block_position = self.block_starts.last().map_or(0, |start| start.byte_position);
        if self.bytes.len() >= block_position as usize + BLOCK_BYTES {
            self.block_starts.push(self.end);
        }
        let difference = version.0.wrapping_sub(self.end.version.0) as i64;
        postcard::to_io(&(end_offset - self.end.row_offset, difference), &mut self.bytes)
            .expect("a write to a vector succeeds");
        let byte_position = self.bytes.len() as u32;
        self.end = RunEnd { byte_position, row_offset: end_offset, version };
    }
}

impl FromIterator<Version> for VersionSequence {
    fn from_iter<I: IntoIterator<Item = Version>>(versions: I) -> Self {
        let mut sequence = Self::default();
        versions.into_iter().for_each(|version| sequence.push_run(version, 1));
        if let Some(runs) = &mut sequence.earlier_runs {
            runs.bytes.shrink_to_fit();
        }
        sequence
    }
}
