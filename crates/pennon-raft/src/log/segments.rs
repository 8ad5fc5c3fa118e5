//! The segment files of the log. Every function here blocks.
//!
//! A segment gets its name only once its start is durable, and is synced before the next one is
//! created. Only the end of the last segment can therefore be torn by a power loss.
//!
//! Each sync is followed by a `Synced` record. Damage before such a record is corruption of durable
//! data. Damage after the last one is a torn write, which was never acknowledged.

use std::collections::VecDeque;
use std::io::{self, Read};

use openraft::{EntryPayload, LogIdOptionExt};

use super::state::{Checkpoint, LogState, Record};
use crate::cluster_marker::read_cluster_marker;
use crate::damage::mark_damaged;
use crate::file_system::{format_file_name, list_numbered_files};
use crate::frame::{self, Magic};
use crate::types::LogId;
use crate::{FileSystem, WritableFile};

const MAGIC: &Magic = b"PNRAFTLG";
const PREFIX: &str = "log-";
const TEMPORARY_NAME: &str = "log.tmp";

struct Segment {
    number: u64,
    /// The lowest index ever written to the segment.
    first_index: u64,
    /// One more than the highest index ever written to the segment.
    end_index: u64,
    /// False for a segment from a release that wrote no `Synced` records.
    has_sync_records: bool,
}

impl Segment {
    fn new(number: u64) -> Self {
        Self { number, first_index: u64::MAX, end_index: 0, has_sync_records: false }
    }

    fn track_record(&mut self, record: &Record) {
        match record {
            Record::Entry(entry) => {
                self.first_index = self.first_index.min(entry.log_id.index);
                self.end_index = self.end_index.max(entry.log_id.index + 1);
            }
            Record::Synced { .. } => self.has_sync_records = true,
            _ => {}
        }
    }

    fn encode_sync_record(&self, offset: u64) -> io::Result<Vec<u8>> {
        let mut frame = Vec::new();
        frame::append_message(&mut frame, &Record::Synced { segment_number: self.number, offset })?;
        Ok(frame)
    }

    /// Whether `error`, at byte `valid_bytes` of the last segment, is in a write that was not synced.
    fn is_torn(&self, contents: &[u8], valid_bytes: usize, error: &io::Error) -> bool {
        let is_sync_record = |offset: usize| {
            matches!(contents[offset..], [1..32, 0, 0, 0, ..])
                && (self.encode_sync_record(offset as u64))
                    .is_ok_and(|frame| contents[offset..].starts_with(&frame))
        };
        valid_bytes > 0
            && !(valid_bytes..contents.len()).any(is_sync_record)
            && (self.has_sync_records
                || error.kind() == io::ErrorKind::UnexpectedEof
                || contents[valid_bytes..].iter().all(|&byte| byte == 0))
    }
}

pub struct SegmentWriter {
    closed_segments: VecDeque<Segment>,
    segment: Segment,
    file: Box<dyn WritableFile>,
    written_bytes: u64,
    segment_bytes: u64,
    checkpoint: Checkpoint,
}

impl SegmentWriter {
    /// Writes and syncs `records`, and returns the names of the segments that are now obsolete.
    /// They go into a segment with no entry below `erased_end_index`.
    pub fn write_records<'a>(
        &mut self,
        file_system: &dyn FileSystem,
        records: impl Iterator<Item = &'a Record>,
        erased_end_index: u64,
    ) -> io::Result<Vec<String>> {
        if self.written_bytes >= self.segment_bytes || self.segment.first_index < erased_end_index {
            self.start_next_segment(file_system)?;
        }
        let mut buffer = Vec::new();
        for record in records {
            frame::append_message(&mut buffer, record)?;
            self.segment.track_record(record);
            if let Record::Checkpoint(checkpoint) = record {
                self.checkpoint = *checkpoint;
            }
        }
        self.file.write_all(&buffer)?;
        self.file.sync_data()?;
        self.written_bytes += buffer.len() as u64;
        let sync_record = self.segment.encode_sync_record(self.written_bytes)?;
        self.file.write_all(&sync_record)?;
        self.written_bytes += sync_record.len() as u64;

        let first_index = self.checkpoint.last_purged.next_index();
        let is_obsolete = |segment: &mut Segment| segment.end_index <= first_index;
        Ok(std::iter::from_fn(|| self.closed_segments.pop_front_if(is_obsolete))
            .map(|segment| format_file_name(PREFIX, segment.number))
            .collect())
    }

    /// One more than the highest index in the segments that have an entry below `end_index`.
    pub fn find_segment_end(&self, end_index: u64) -> Option<u64> {
        let segments = self.closed_segments.iter().chain([&self.segment]);
        segments.filter(|it| it.first_index < end_index).map(|it| it.end_index).max()
    }

    fn start_next_segment(&mut self, file_system: &dyn FileSystem) -> io::Result<()> {
        // The last `Synced` record is not durable yet.
        self.file.sync_data()?;
        let segment = Segment::new(self.segment.number + 1);
        let mut contents = frame::encode_header(MAGIC);
        frame::append_message(&mut contents, &Record::Checkpoint(self.checkpoint))?;
        self.file = create_segment(file_system, &segment, &mut contents)?;
        self.written_bytes = contents.len() as u64;
        self.closed_segments.push_back(std::mem::replace(&mut self.segment, segment));
        Ok(())
    }
}

/// Appends a `Synced` record to `contents`.
fn create_segment(
    file_system: &dyn FileSystem,
    segment: &Segment,
    contents: &mut Vec<u8>,
) -> io::Result<Box<dyn WritableFile>> {
    contents.extend(segment.encode_sync_record(contents.len() as u64)?);
    let mut file = file_system.create_file(TEMPORARY_NAME)?;
    file.write_all(contents)?;
    file.sync_data()?;
    file_system.rename_file(TEMPORARY_NAME, &format_file_name(PREFIX, segment.number))?;
    file_system.sync_directory()?;
    Ok(file)
}

pub struct RecoveryOptions {
    pub node_id: u64,
    pub segment_bytes: u64,
    /// The last entry of the snapshot that this node restores.
    pub snapshot_log_id: Option<LogId>,
    /// Whether other voters can supply what a damaged file held.
    pub can_discard_damage: bool,
    /// See [`crate::StateMachine::check_command`].
    pub check_command: fn(&[u8]) -> io::Result<()>,
}

/// Replays the log up to its first damaged record. Unless that is a torn write, it marks the
/// directory, and the restart rule counts the disk as empty.
pub fn recover_log(
    file_system: &dyn FileSystem,
    options: &RecoveryOptions,
) -> io::Result<(LogState, SegmentWriter)> {
    let numbers = list_numbered_files(file_system, PREFIX)?;
    // Removals are not synced, so obsolete segments can reappear before a gap.
    let first_position = (1..numbers.len()).rfind(|&at| numbers[at - 1] + 1 != numbers[at]);
    let mut state = LogState::new(options.node_id);
    let mut segments = VecDeque::new();
    let mut contents = Vec::new();
    for &number in &numbers[first_position.unwrap_or(0)..] {
        let name = format_file_name(PREFIX, number);
        contents.clear();
        file_system.open_file(&name)?.read_to_end(&mut contents)?;
        let segment = segments.push_back_mut(Segment::new(number));
        let Err((valid_bytes, error)) = replay_segment(&contents, segment, &mut state, options)
        else {
            continue;
        };
        let is_torn =
            Some(&number) == numbers.last() && segment.is_torn(&contents, valid_bytes, &error);
        let error = io::Error::new(error.kind(), format!("{name} at byte {valid_bytes}: {error}"));
        if !frame::is_damage(&error) || !(is_torn || options.can_discard_damage) {
            return Err(error);
        }
        if is_torn {
            tracing::info!(%error, "discarding a torn write at the end of the log");
        } else {
            tracing::error!(%error, "discarding the rest of a corrupt log");
            mark_damaged(file_system)?;
        }
        contents.truncate(valid_bytes);
        break;
    }
    if state.checkpoint.node_id != options.node_id {
        return Err(io::Error::other(format!(
            "the log belongs to node {}, not to node {}",
            state.checkpoint.node_id, options.node_id
        )));
    }

    if state.checkpoint.cluster_id.is_none() {
        state.checkpoint.cluster_id = read_cluster_marker(file_system)?;
    }

    if contents.is_empty() {
        contents = frame::encode_header(MAGIC);
    }
    for record in align_with_snapshot(file_system, &state, options, numbers.is_empty())? {
        frame::append_message(&mut contents, &record)?;
        state.apply_record(record);
    }
    let segment = segments.pop_back().unwrap_or(Segment::new(0));
    let kept_numbers = segments.front().unwrap_or(&segment).number..=segment.number;
    for &number in numbers.iter().rev().filter(|number| !kept_numbers.contains(number)) {
        file_system.remove_file(&format_file_name(PREFIX, number))?;
        file_system.sync_directory()?;
    }
    // After a crash or a failed fsync the page cache can hold bytes that the disk lacks, and
    // another fsync would not write them. A copy does.
    let writer = SegmentWriter {
        file: create_segment(file_system, &segment, &mut contents)?,
        closed_segments: segments,
        segment,
        written_bytes: contents.len() as u64,
        segment_bytes: options.segment_bytes,
        checkpoint: state.checkpoint,
    };
    Ok((state, writer))
}

/// An error comes with the length of the valid prefix of `contents`.
fn replay_segment(
    contents: &[u8],
    segment: &mut Segment,
    state: &mut LogState,
    options: &RecoveryOptions,
) -> Result<(), (usize, io::Error)> {
    let mut remainder = contents;
    frame::read_header(&mut remainder, MAGIC).map_err(|error| (0, error))?;
    while !remainder.is_empty() {
        let offset = contents.len() - remainder.len();
        let record = frame::read_message(&mut remainder).map_err(|error| (offset, error))?;
        if let Record::Entry(entry) = &record
            && let EntryPayload::Normal(command) = &entry.payload
        {
            (options.check_command)(&command.0).map_err(|error| (offset, error))?;
        }
        segment.track_record(&record);
        state.apply_record(record);
    }
    Ok(())
}

/// Returns the records that leave only entries which continue the snapshot.
fn align_with_snapshot(
    file_system: &dyn FileSystem,
    state: &LogState,
    options: &RecoveryOptions,
    has_no_segment: bool,
) -> io::Result<Vec<Record>> {
    let first_index = state.checkpoint.last_purged.next_index();
    let has_gap = first_index > options.snapshot_log_id.next_index()
        || state.get_first_index().is_some_and(|index| index != first_index)
        || has_no_segment && options.snapshot_log_id.is_some();
    if has_gap {
        if !options.can_discard_damage {
            return Err(io::Error::other("a segment or a snapshot is missing or damaged"));
        }
        mark_damaged(file_system)?;
    }
    if !has_gap && state.contains(options.snapshot_log_id) {
        return Ok(vec![Record::Checkpoint(state.checkpoint)]);
    }
    tracing::warn!(has_gap, "discarding a log that does not continue the snapshot");
    let checkpoint = Checkpoint { last_purged: options.snapshot_log_id, ..state.checkpoint };
    Ok(vec![Record::Truncate(0), Record::Checkpoint(checkpoint)])
}
