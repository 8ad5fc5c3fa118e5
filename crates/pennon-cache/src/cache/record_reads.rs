//! Reads of single records from both tiers.

use std::ops::Range;

use bytes::Bytes;
use smallvec::SmallVec;

use super::PageCache;
use crate::disk::{DiskTier, ReadPriority, RecordRun};
use crate::policy::Queue;
use crate::ram::EntryId;
use crate::{Admission, ExtentKey};

/// Bounds the buffers of one `read_records` call, and its share of the disk's queue.
const MAX_PARALLEL_READ_COUNT: usize = 256;
/// A read of this many records, with few gaps, is taken for a scan.
const MIN_SCAN_RECORD_COUNT: usize = 16;

type Request = (ExtentKey, u32);

/// The result of [`PageCache::locate_records`].
pub enum RecordLookup<T> {
    InRam(T),
    /// Each record is in RAM or on the disk.
    OnDisk(DiskRead),
    Miss,
}

/// Where the records that RAM lacks are on the disk.
pub struct DiskRead {
    /// The positions of their requests, in the order of the requests' addresses.
    positions: Vec<usize>,
    /// Each run with its part of `positions`.
    runs: Vec<RecordRun>,
    run_ranges: Vec<Range<usize>>,
    ram_bytes: usize,
}

impl DiskRead {
    /// Records that are consecutive, or close on the disk, share a run.
    fn new(
        disk: &DiskTier,
        requests: &[Request],
        mut positions: Vec<usize>,
        priority: ReadPriority,
    ) -> Self {
        disk.prefetch_entries(positions.iter().map(|position| requests[*position].0));
        positions.sort_unstable_by_key(|position| requests[*position]);
        let is_adjacent = |left: &usize, right: &usize| {
            requests[*left].0 == requests[*right].0 && requests[*right].1 - requests[*left].1 <= 1
        };
        let mut runs = Vec::<RecordRun>::with_capacity(positions.len());
        let mut run_ranges = Vec::<Range<usize>>::with_capacity(positions.len());
        for chunk in positions.chunk_by(is_adjacent) {
            let ((key, first_index), (_, last_index)) =
                (requests[chunk[0]], requests[chunk[chunk.len() - 1]]);
            let records = first_index..last_index.saturating_add(1);
            let run = disk.locate_run(key, Some(records), priority);
            let mut start = run_ranges.last().map_or(0, |range| range.end);
            let end = start + chunk.len();
            if runs.last_mut().is_some_and(|last_run| last_run.try_merge(&run)) {
                start = run_ranges.pop().map_or(start, |range| range.start);
            } else {
                runs.push(run);
            }
            run_ranges.push(start..end);
        }
        Self { positions, runs, run_ranges, ram_bytes: 0 }
    }

    /// A bound on the bytes of the disk's buffers, and on those of all the requested records.
    pub fn get_size_bytes(&self) -> usize {
        // A run holds a repeated record once.
        let get_run_bytes = |(run, positions): (&RecordRun, &[usize])| {
            run.get_size_bytes() * (1 + positions.len() - run.get_record_count())
        };
        self.ram_bytes + self.iter_runs().map(get_run_bytes).sum::<usize>()
    }

    /// Takes over the reads of the same records that [`PageCache::read_ahead`] has made for `earlier`.
    pub fn reuse_reads(&mut self, earlier: Self) {
        for run in earlier.runs.into_iter().filter(RecordRun::is_read) {
            if let Ok(index) = self.runs.binary_search_by_key(&run.get_id(), RecordRun::get_id) {
                self.runs[index].reuse_read(run);
            }
        }
    }

    fn iter_runs(&self) -> impl Iterator<Item = (&RecordRun, &[usize])> {
        self.runs.iter().zip(self.run_ranges.iter().map(|range| &self.positions[range.clone()]))
    }
}

impl PageCache {
    /// Calls `read` with all the records if they are in RAM, and else finds the absent ones on the
    /// disk. A hit in RAM allocates nothing for up to 16 records and writes no reference count. No
    /// freed segment is reused until `read` returns.
    #[inline]
    pub fn locate_records<T>(
        &self,
        requests: &[Request],
        read: impl FnOnce(&[&[u8]]) -> T,
    ) -> RecordLookup<T> {
        self.ram.borrow_records(requests, |records, absent_positions| {
            if absent_positions.is_empty() {
                return RecordLookup::InRam(read(records));
            }
            let Some(disk) = &self.disk else { return RecordLookup::Miss };
            let disk_read = DiskRead {
                ram_bytes: records.iter().map(|record| record.len()).sum(),
                ..DiskRead::new(disk, requests, absent_positions.to_vec(), ReadPriority::Demand)
            };
            if disk_read.runs.iter().any(RecordRun::is_absent) {
                return RecordLookup::Miss;
            }
            RecordLookup::OnDisk(disk_read)
        })
    }

    /// Calls `read` with all the records if they are in RAM. It counts no hit, so use it for
    /// maintenance that reads extents whether or not a request needs them.
    pub fn peek_records<T>(
        &self,
        requests: &[Request],
        read: impl FnOnce(&[&[u8]]) -> T,
    ) -> Option<T> {
        self.ram.peek_records(requests, read)
    }

    /// Performs the reads of `disk_read`, for [`DiskRead::reuse_reads`]. It copies nothing into RAM.
    pub async fn read_ahead(&self, disk_read: &mut DiskRead) {
        if let Some(disk) = &self.disk {
            disk.read_runs(&mut disk_read.runs, ReadPriority::Demand).await;
        }
    }

    /// Performs the `disk_read` that [`Self::locate_records`] returned for `requests`, and calls
    /// `read` with all the records, in the buffers of the disk and in RAM. `None` if one is damaged
    /// or has been evicted meanwhile.
    pub async fn read_located_records<T>(
        &self,
        requests: &[Request],
        mut disk_read: DiskRead,
        read: impl FnOnce(&[&[u8]]) -> T,
    ) -> Option<T> {
        self.disk.as_ref()?.read_runs(&mut disk_read.runs, ReadPriority::Demand).await;
        let mut disk_records = SmallVec::<[_; 16]>::from_elem(None, requests.len());
        for (run, positions) in disk_read.iter_runs() {
            for &position in positions {
                disk_records[position] = Some(run.get_record(requests[position].1)?);
            }
        }
        // To hold the records in RAM during the read would keep their segments from reuse.
        let ram_requests: SmallVec<[_; 16]> = (requests.iter().zip(&disk_records))
            .filter_map(|(request, record)| record.is_none().then_some(*request))
            .collect();
        let result = self.ram.peek_records(&ram_requests, |ram_records| {
            let mut ram_records = ram_records.iter().copied();
            let records =
                disk_records.iter().filter_map(|record| record.or_else(|| ram_records.next()));
            read(&records.collect::<SmallVec<[_; 16]>>())
        });
        disk_read.iter_runs().for_each(|(run, positions)| self.admit_run(run, requests, positions));
        result
    }

    /// Reads records from either tier, in parallel. `None` is a miss, or a damaged page.
    pub async fn read_records(&self, requests: &[Request]) -> Vec<Option<Bytes>> {
        self.read_admitted_records(requests, Admission::Normal).await
    }

    /// As [`Self::read_records`]. With any `admission` but `Normal`, the disk is read in the
    /// background, and its records neither count as hits nor enter RAM: use that for maintenance.
    pub async fn read_admitted_records(
        &self,
        requests: &[Request],
        admission: Admission,
    ) -> Vec<Option<Bytes>> {
        let mut records = vec![None; requests.len()];
        self.ram.get_records(requests, |position, record| records[position] = record);
        let Some(disk) = &self.disk else { return records };
        let priority = match admission {
            Admission::Normal => ReadPriority::Demand,
            _ => ReadPriority::Background,
        };
        let absent_positions: Vec<usize> =
            (0..requests.len()).filter(|position| records[*position].is_none()).collect();
        for positions in absent_positions.chunks(MAX_PARALLEL_READ_COUNT) {
            let mut disk_read = DiskRead::new(disk, requests, positions.to_vec(), priority);
            disk.read_runs(&mut disk_read.runs, priority).await;
            for (run, range) in disk_read.runs.into_iter().zip(disk_read.run_ranges) {
                let positions = &disk_read.positions[range];
                if priority == ReadPriority::Demand {
                    self.admit_run(&run, requests, positions);
                }
                // A slice of the run would keep the records in its gaps allocated.
                if run.get_gap_record_count() > 0 {
                    for &position in positions {
                        records[position] =
                            run.get_record(requests[position].1).map(Bytes::copy_from_slice);
                    }
                    continue;
                }
                let Some(extent) = run.into_extent() else { continue };
                let first_index = requests[positions[0]].1;
                for &position in positions {
                    records[position] = extent.get_record(requests[position].1 - first_index);
                }
            }
        }
        records
    }

    /// Copies the requested records that the filter admits into RAM. `positions` are the run's.
    fn admit_run(&self, run: &RecordRun, requests: &[Request], positions: &[usize]) {
        let is_scan =
            run.get_record_count() >= MIN_SCAN_RECORD_COUNT.max(4 * run.get_gap_record_count());
        let queue = if is_scan { Queue::Scan } else { Queue::Probation };
        for repeats in positions.chunk_by(|left, right| requests[*left] == requests[*right]) {
            let (key, index) = requests[repeats[0]];
            let record = run.get_record(index).unwrap_or_default();
            if !is_scan {
                self.promotions.record_read(key, record.len());
            }
            // An empty record is one that the extent lacks, and a later insert may add it.
            if !record.is_empty() && self.admission_filter.count_read((key, index)) {
                let (id, offsets) = (EntryId::for_record(key, index), [0, record.len() as u32]);
                self.ram.insert_entry(id, &offsets, record, queue, true);
            }
        }
    }
}
