//! The leader's rebase: turns a commit request into the delta that follows the head.

use std::{borrow::Cow, collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use foldhash::HashSet;
use roaring::RoaringBitmap;

use crate::{
    Change, CommitRequest, CompactionIntent, Conflict, DeletedRow, Deletions, Delta, Error,
    Fragment, FragmentId, FragmentState, Index, Intent, KeyBounds, KeyList, Lineage, Operation,
    Renumbering, Result, RowAddress, RowId, RowIdSequence, TableDefinition, TableHistory,
    TableState, Version, VersionSequence, WriteIntent, WrittenKeys, ensure, error,
    predecessors::resolve_predecessors,
};

/// Checks `request` against `history`, which includes the commits in flight, and assigns its
/// version, fragment ids and row ids. The result always applies to the head of `history`.
pub fn resolve_commit(
    history: &TableHistory,
    request: &CommitRequest,
    now_ms: u64,
) -> Result<Delta> {
    let head = history.get_head();
    let is_created = head.version >= Version::FIRST;
    let (operation, change) = match &request.intent {
        Intent::Create { definition, write } => {
            ensure!(!is_created, AlreadyExists, "table {} already has a version", head.table_id);
            let mut change = start_change(head);
            add_fragments(&mut change, head, definition, write, std::iter::empty())?;
            change.definition = Some(definition.clone());
            (Operation::Create, change)
        }
        Intent::Lance { parent_version, change, transaction, is_row_level } => {
            check_lance_change(head, *parent_version, change)?;
            let (transaction, is_row_level) = (transaction.clone(), *is_row_level);
            (Operation::Lance { transaction, is_row_level }, change.clone())
        }
        _ if !is_created => {
            return Err(error!(TableNotFound, "table {} has no version", head.table_id));
        }
        Intent::Write(write) => {
            if let Some(sent_at_ms) = write.omits_columns_since_ms {
                history.check_backfills(sent_at_ms)?;
            }
            resolve_write(history, write)?
        }
        Intent::Compaction(compaction) => {
            (Operation::Compaction, resolve_compaction(history, compaction)?)
        }
        Intent::Renumbering => {
            let (renumbering, change) = Renumbering::plan(head)?;
            (Operation::Renumbering(renumbering), change)
        }
    };
    Ok(Delta {
        table_id: head.table_id,
        version: head.version.get_next(),
        transaction_id: request.transaction_id,
        parent_transaction_id: head.transaction_id,
        timestamp_ms: now_ms.max(head.timestamp_ms),
        operation,
        change,
    })
}

fn start_change(head: &TableState) -> Change {
    Change {
        next_fragment_id: head.next_fragment_id,
        next_row_id: head.next_row_id,
        ..Change::default()
    }
}

pub(crate) fn build_conflict(winning_version: Version, message: String) -> Error {
    Error::from_conflict(Conflict { winning_version, key: None, row_id: None }, message)
}

fn allocate_fragment_id(change: &mut Change) -> Result<FragmentId> {
    let id = change.next_fragment_id;
    ensure!(id.0 < u32::MAX, Unavailable, "the table's fragment ids are being recycled");
    change.next_fragment_id = FragmentId(id.0 + 1);
    Ok(id)
}

fn check_lance_change(head: &TableState, parent_version: Version, change: &Change) -> Result<()> {
    if parent_version < head.version {
        let version = parent_version.get_next();
        return Err(build_conflict(version, format!("version {version} already exists")));
    }
    ensure!(
        parent_version == head.version,
        VersionNotFound,
        "parent version {parent_version} does not exist: the latest is {}",
        head.version
    );
    ensure!(
        head.version >= Version::FIRST || change.definition.is_some(),
        InvalidInput,
        "the first version of a table needs a schema"
    );
    ensure!(
        change.next_fragment_id >= head.next_fragment_id && change.next_row_id >= head.next_row_id,
        InvalidInput,
        "the commit lowers the next fragment id or the next row id of version {parent_version}"
    );
    for index in change.indices.iter().flat_map(|indices| indices.iter()) {
        // It was built before a renumbering, and would cover the next fragment with that id.
        let max_id = index.fragment_ids.as_ref().and_then(RoaringBitmap::max);
        ensure!(
            max_id.is_none_or(|id| id < change.next_fragment_id.0) || head.indices.contains(index),
            InvalidInput,
            "index {:?} covers fragment ids that the table has not assigned; build it again",
            index.name
        );
    }
    head.check_live_rows(&change.deleted_rows)
}

fn resolve_write(history: &TableHistory, write: &WriteIntent) -> Result<(Operation, Change)> {
    let head = history.get_head();
    let newest_version = write.base_version.max(write.resolved_version);
    ensure!(
        newest_version <= head.version,
        VersionNotFound,
        "base version {newest_version} does not exist: the latest is {}",
        head.version
    );
    head.check_not_lost(write.base_version)?;
    let mut rows: Vec<DeletedRow> = write.replaced_rows.iter().map(|(_, row)| *row).collect();
    rows.extend(&write.deleted_rows);
    let base_version = write.base_version.min(write.resolved_version);
    let mut predecessor_rows = Vec::new();
    let keys = match write.predecessors.is_empty() {
        true => list_checked_keys(history, base_version, write),
        false => Cow::Owned(resolve_predecessors(history, write, &mut predecessor_rows)?),
    };
    history.check_conflicts(base_version, &keys, &write.list_row_ids())?;
    check_absent_rows(history, write)?;
    if !write.fragments.is_empty() && write.schema_hash != head.definition.schema_hash {
        let message = format!("the schema changed after base version {base_version}");
        return Err(build_conflict(head.version, message));
    }
    follow_relocations(history, write.resolved_version, &mut rows)?;

    let mut change = start_change(head);
    let replaced_rows = write.replaced_rows.iter().zip(&rows).map(|(it, row)| (it.0, *row));
    if predecessor_rows.is_empty() {
        add_fragments(&mut change, head, &head.definition, write, replaced_rows)?;
    } else {
        let mut replaced_rows = Vec::from_iter(replaced_rows.chain(predecessor_rows));
        replaced_rows.sort_unstable_by_key(|(index, _)| *index);
        rows.splice(..write.replaced_rows.len(), replaced_rows.iter().map(|(_, row)| *row));
        add_fragments(&mut change, head, &head.definition, write, replaced_rows.into_iter())?;
    }
    let operation = match (write.fragments.is_empty(), rows.is_empty()) {
        (true, _) => Operation::Delete,
        (false, true) => Operation::Append,
        (false, false) => Operation::Upsert,
    };
    change.deleted_rows = rows;
    change.transaction_properties = write.transaction_properties.clone();
    Ok((operation, change))
}

/// If no commit after `base_version` wrote a key within the bounds of the runs, one key stands for all.
fn list_checked_keys<'a>(
    history: &TableHistory,
    base_version: Version,
    write: &'a WriteIntent,
) -> Cow<'a, KeyList> {
    let is_disjoint = |bounds: &KeyBounds| {
        !history
            .iter_deltas_after(base_version)
            .any(|it| it.change.written_keys.intersects(*bounds))
    };
    let bounds = write.appended_key_runs.as_ref().and_then(WrittenKeys::find_integer_bounds);
    let Some(bounds) = bounds.filter(is_disjoint) else { return write.list_keys() };
    let mut keys = KeyList::default();
    keys.push_integer(bounds.lowest);
    Cow::Owned(keys)
}

/// Fails if a commit after `resolved_version` inserted one of `absent_row_ids`. An insertion does not
/// list its row ids, so [`TableHistory::check_conflicts`] does not find it.
fn check_absent_rows(history: &TableHistory, write: &WriteIntent) -> Result<()> {
    let head = history.get_head();
    let is_inserted = |row_id: &RowId| match head.definition.has_stable_row_ids {
        true => (write.resolved_next_row_id..head.next_row_id).contains(&row_id.0),
        false => {
            let row = DeletedRow { row_id: *row_id, address: RowAddress::from(*row_id) };
            head.fragments.get(&row.address.fragment_id).is_some_and(|it| row.is_live_in(it))
        }
    };
    let Some(row_id) = write.absent_row_ids.iter().copied().find(is_inserted) else {
        return Ok(());
    };
    let has_row = |state: &FragmentState| state.fragment.row_ids.find_offset(row_id).is_some();
    let winning_version = history
        .iter_deltas_after(write.resolved_version)
        .find(|delta| delta.change.added_fragments.iter().any(has_row))
        .map_or(head.version, |delta| delta.version);
    Err(Error::from_inserted_row(winning_version, row_id, write.base_version))
}

/// Moves addresses of `resolved_version` to where compactions and renumberings have since put the
/// rows. Fails unless each row is then live in the head.
pub(crate) fn follow_relocations(
    history: &TableHistory,
    resolved_version: Version,
    rows: &mut [DeletedRow],
) -> Result<()> {
    let head = history.get_head();
    let mut moved_rows = BTreeMap::<FragmentId, Vec<&mut DeletedRow>>::new();
    for rows in rows.chunk_by_mut(DeletedRow::has_same_fragment) {
        let fragment_id = rows[0].address.fragment_id;
        let state = head.fragments.get(&fragment_id);
        for row in rows.iter_mut().filter(|row| !state.is_some_and(|state| row.is_live_in(state))) {
            moved_rows.entry(fragment_id).or_default().push(row);
        }
    }
    if moved_rows.is_empty() {
        return Ok(());
    }
    move_rows(&mut moved_rows, history.iter_relocations_after(resolved_version));
    for (fragment_id, rows) in moved_rows {
        let state = head.fragments.get(&fragment_id);
        for row in rows {
            ensure!(
                state.is_some_and(|state| row.is_live_in(state)),
                Expired,
                "the address of row {} at version {resolved_version} has expired",
                row.row_id
            );
        }
    }
    Ok(())
}

/// `moved_rows` are grouped by their fragment, before and after.
fn move_rows<'a>(
    moved_rows: &mut BTreeMap<FragmentId, Vec<&mut DeletedRow>>,
    relocations: impl Iterator<Item = &'a Delta>,
) {
    for delta in relocations {
        let outputs = &delta.change.added_fragments;
        let source_ids = delta.change.removed_fragment_ids.iter().filter(|_| !outputs.is_empty());
        let sources: Vec<_> = source_ids.filter_map(|id| moved_rows.remove(id)).collect();
        for row in sources.into_iter().flatten() {
            let output = &outputs[find_output(outputs, |it| &it.fragment, row.row_id)].fragment;
            let offset = output.row_ids.find_offset(row.row_id).unwrap_or(row.address.offset);
            row.address = RowAddress { fragment_id: output.id, offset };
            moved_rows.entry(output.id).or_default().push(row);
        }
        for &(old_id, fragment_id) in delta.get_fragment_moves() {
            let Some(mut rows) = moved_rows.remove(&old_id) else { continue };
            rows.iter_mut().for_each(|row| row.address.fragment_id = fragment_id);
            moved_rows.entry(fragment_id).or_default().append(&mut rows);
        }
    }
}

/// The index of the only output of a compaction that can have `row_id`.
fn find_output<T>(outputs: &[T], get_fragment: impl Fn(&T) -> &Fragment, row_id: RowId) -> usize {
    let is_reached = |output: &T| get_fragment(output).row_ids.get_row_id(0) <= Some(row_id);
    outputs.partition_point(is_reached).saturating_sub(1)
}

impl WriteIntent {
    /// The row ids that the write replaces, deletes or expects to be absent.
    pub fn list_row_ids(&self) -> Vec<RowId> {
        let rows = self.replaced_rows.iter().map(|(_, row)| row).chain(&self.deleted_rows);
        rows.map(|row| row.row_id).chain(self.absent_row_ids.iter().copied()).collect()
    }

    /// Makes `version` the oldest one that the write depends on. No commit up to it may conflict with
    /// the write, and `relocations` must be all those since the base version, oldest first.
    pub fn advance_to(&mut self, version: Version, relocations: &[Arc<Delta>]) {
        let mut moved_rows = BTreeMap::<_, Vec<_>>::new();
        for row in self.replaced_rows.iter_mut().map(|(_, row)| row).chain(&mut self.deleted_rows) {
            moved_rows.entry(row.address.fragment_id).or_default().push(row);
        }
        let relocations = relocations.iter().map(Arc::as_ref);
        move_rows(&mut moved_rows, relocations.filter(|it| it.version > self.resolved_version));
        self.base_version = self.base_version.max(version);
        self.resolved_version = self.resolved_version.max(version);
    }
}

/// Finds the versions that created rows. Consecutive rows of one run take one lookup.
struct CreationVersions<'a> {
    head: &'a TableState,
    last_run: Option<(FragmentId, (Range<u32>, Version))>,
}

impl CreationVersions<'_> {
    fn find_version(&mut self, RowAddress { fragment_id, offset }: RowAddress) -> Version {
        self.last_run
            .take_if(|(id, (offsets, _))| *id != fragment_id || !offsets.contains(&offset));
        if self.last_run.is_none() {
            let state = self.head.fragments.get(&fragment_id);
            let run = state.and_then(|state| state.fragment.lineage.created_at.find_run(offset));
            self.last_run = run.map(|run| (fragment_id, run));
        }
        self.last_run.as_ref().map_or(Version::FIRST, |(_, (_, version))| *version)
    }
}

/// Adds the fragments and keys of `write`. `replaced_rows` are as in `write`, at the head.
fn add_fragments(
    change: &mut Change,
    head: &TableState,
    definition: &TableDefinition,
    write: &WriteIntent,
    replaced_rows: impl Iterator<Item = (u32, DeletedRow)>,
) -> Result<()> {
    let version = head.version.get_next();
    let row_count: u64 = write.fragments.iter().map(|new| u64::from(new.row_count)).sum();
    change.written_keys =
        write.appended_key_runs.clone().unwrap_or_else(|| WrittenKeys::new(&write.written_keys));
    if definition.primary_key.is_some() && (change.written_keys.len() as u64) < row_count {
        let message = format!("the table has a primary key since version {}", write.base_version);
        return Err(build_conflict(head.version, message));
    }
    let mut replacements = replaced_rows.map(|(index, row)| (u64::from(index), row)).peekable();
    let (mut row_index, mut creation_versions) = (0, CreationVersions { head, last_run: None });
    for new_fragment in &write.fragments {
        ensure!(new_fragment.row_count > 0, InvalidInput, "a new fragment has no rows");
        let id = allocate_fragment_id(change)?;
        let end_index = row_index + u64::from(new_fragment.row_count);
        let mut row_ids = RowIdSequence::default();
        let mut lineage = Lineage::default();
        if definition.has_stable_row_ids {
            lineage.last_updated_at = VersionSequence::from_run(version, new_fragment.row_count);
            while row_index < end_index {
                let replacement =
                    replacements.next_if(|(index, _)| (row_index..end_index).contains(index));
                let new_row_count = replacement.map_or(end_index, |(index, _)| index) - row_index;
                row_ids.push_range(change.next_row_id..change.next_row_id + new_row_count);
                lineage.created_at.push_run(version, new_row_count as u32);
                change.next_row_id += new_row_count;
                row_index += new_row_count;
                if let Some((_, row)) = replacement {
                    row_ids.push(row.row_id);
                    lineage.created_at.push_run(creation_versions.find_version(row.address), 1);
                    row_index += 1;
                }
            }
        } else {
            let RowId(first_row_id) = RowAddress { fragment_id: id, offset: 0 }.into();
            row_ids.push_range(first_row_id..first_row_id + u64::from(new_fragment.row_count));
        }
        let fragment = Fragment {
            id,
            physical_row_count: new_fragment.row_count,
            files: new_fragment.files.clone(),
            row_ids,
            lineage,
            lance_metadata: Bytes::new(),
        };
        change
            .added_fragments
            .push(FragmentState { fragment: Arc::new(fragment), deletions: None });
    }
    ensure!(
        !definition.has_stable_row_ids || replacements.next().is_none(),
        InvalidInput,
        "the indexes of the replaced rows are not ascending indexes of new rows"
    );
    Ok(())
}

/// Carries the deletes since `read_version` over to the new fragments, so that a compaction
/// neither loses to a write nor brings a row back.
fn resolve_compaction(history: &TableHistory, compaction: &CompactionIntent) -> Result<Change> {
    let head = history.get_head();
    let read_version = compaction.read_version;
    ensure!(
        (history.get_oldest_version()..=head.version).contains(&read_version),
        Expired,
        "the compaction read version {read_version}, which is outside the conflict window"
    );
    ensure!(head.definition.has_stable_row_ids, Unsupported, "compaction needs stable row ids");
    let source_ids: HashSet<FragmentId> = compaction.source_fragment_ids.iter().copied().collect();
    let outputs = &compaction.fragments;
    let is_before = |left: &Fragment, right: &Fragment| {
        let last_row_id = left.row_ids.get_row_id(left.physical_row_count.wrapping_sub(1));
        last_row_id.is_some() && last_row_id < right.row_ids.get_row_id(0)
    };
    ensure!(
        outputs.is_sorted_by(is_before),
        InvalidInput,
        "the row ids of the compacted fragments do not ascend"
    );
    let mut deleted_offsets = vec![RoaringBitmap::new(); outputs.len()];
    for delta in history.iter_deltas_after(read_version) {
        let change = &delta.change;
        let replaced_ids = change.added_fragments.iter().map(|state| &state.fragment.id);
        let moved_ids = delta.get_fragment_moves().iter().flat_map(|(old, new)| [old, new]);
        let is_schema_changed = change.definition.is_some() && delta.is_table_level();
        if is_schema_changed
            || replaced_ids
                .chain(moved_ids)
                .chain(&change.removed_fragment_ids)
                .any(|id| source_ids.contains(id))
        {
            let message = format!("version {} rewrote a fragment of the compaction", delta.version);
            return Err(build_conflict(delta.version, message));
        }
        let rows = change.deleted_rows.iter();
        let rows = rows.filter(|row| source_ids.contains(&row.address.fragment_id));
        for row in rows.filter(|_| !outputs.is_empty()) {
            let index = find_output(outputs, |it| it, row.row_id);
            deleted_offsets[index].extend(outputs[index].row_ids.find_offset(row.row_id));
        }
    }

    let sources: Vec<&FragmentState> =
        compaction.source_fragment_ids.iter().filter_map(|id| head.fragments.get(id)).collect();
    let live_row_count: u64 =
        sources.iter().map(|state| u64::from(state.get_live_row_count())).sum();
    let row_count: u64 = outputs.iter().map(|output| u64::from(output.physical_row_count)).sum();
    let deleted_count: u64 = deleted_offsets.iter().map(RoaringBitmap::len).sum();
    ensure!(
        live_row_count + deleted_count == row_count,
        InvalidInput,
        "the compacted fragments have {row_count} rows, {deleted_count} of them deleted, but their sources have {live_row_count} live rows"
    );
    let mut change = start_change(head);
    change.removed_fragment_ids = sources.iter().map(|state| state.fragment.id).collect();
    for (output, offsets) in outputs.iter().zip(deleted_offsets) {
        if offsets.len() < u64::from(output.physical_row_count) {
            let (id, version) = (allocate_fragment_id(&mut change)?, head.version.get_next());
            let deletions = (!offsets.is_empty())
                .then(|| Arc::new(Deletions { offsets, version, lance_metadata: Bytes::new() }));
            let fragment = Arc::new(Fragment { id, ..output.clone() });
            change.added_fragments.push(FragmentState { fragment, deletions });
        }
    }
    if live_row_count > 0 {
        let new_ids = head.next_fragment_id.0..change.next_fragment_id.0;
        change.indices = move_index_coverage(head, &change.removed_fragment_ids, new_ids)?;
    }
    Ok(change)
}

/// An index of row ids that covers all the sources covers the new fragments. An index of row
/// addresses loses its coverage of them. Returns `None` if no index changes.
///
/// Lance 14 filters out an index's entries of deleted rows only if it covers a fragment that has
/// deletions or is gone. So an index keeps one such source, unless it already covers a removed one.
fn move_index_coverage(
    head: &TableState,
    source_ids: &[FragmentId],
    new_ids: Range<u32>,
) -> Result<Option<Arc<Vec<Index>>>> {
    let edited_source_id = source_ids.iter().find(|id| head.fragments[*id].deletions.is_some());
    let source_ids: RoaringBitmap = source_ids.iter().map(|id| id.0).collect();
    let mut indices = head.indices.clone();
    for (position, index) in head.indices.iter().enumerate() {
        let Some(covered_ids) = &index.fragment_ids else { continue };
        if covered_ids.is_disjoint(&source_ids) {
            continue;
        }
        let mut new_covered_ids = covered_ids - &source_ids;
        if !index.stores_row_addresses {
            if !source_ids.is_subset(covered_ids) {
                let message = format!("index {} covers only part of the compaction", index.name);
                return Err(build_conflict(head.version, message));
            }
            new_covered_ids.insert_range(new_ids.clone());
            if covered_ids.iter().all(|id| head.fragments.contains_key(&FragmentId(id))) {
                new_covered_ids.extend(edited_source_id.map(|id| id.0));
            }
        }
        Arc::make_mut(&mut indices)[position].fragment_ids = Some(new_covered_ids);
    }
    Ok((!Arc::ptr_eq(&indices, &head.indices)).then_some(indices))
}
