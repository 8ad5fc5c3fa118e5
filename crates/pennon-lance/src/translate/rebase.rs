//! Uncommitted transactions of Lance clients to native writes, which the leader rebases.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use lance_table::format::{Fragment as LanceFragment, pb};
use pennon_core::{
    DeletedRow, Fragment, FragmentId, FragmentState, Intent, NewFragment, Result, RowId,
    TableState, Version, WriteIntent, ensure, error, limits::MAX_COMMIT_KEY_COUNT,
    measure_transaction_properties,
};
use serde::{Deserialize, Serialize};

use super::{
    ReleasedRows, TableSource, TranslatedCommit,
    change::{check_distinct_files, find_deleted_offsets, iter_rows},
    deletion_files::read_deleted_offsets,
    file_fields::check_file_fields,
    fragments::{FRAGMENT_CONCURRENCY, FragmentTranslator, Trust, name_fragment},
    keys::{LISTED_ROW_BYTES, list_changed_keys, read_unique_keys},
    null_values::check_null_values,
};
use crate::TableSchema;

const MAX_PROPERTY_BYTES: usize = 1 << 20;

/// An Append, Delete or row-rewriting Update, with fragments in Lance's JSON form.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RowTransaction {
    pub read_version: Version,
    #[serde(default)]
    new_fragments: Vec<LanceFragment>,
    #[serde(default)]
    updated_fragments: Vec<LanceFragment>,
    #[serde(default)]
    removed_fragment_ids: Vec<FragmentId>,
    /// Whether the operation is an Update. One that only inserts has still read its keys.
    #[serde(default)]
    is_update: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    properties: BTreeMap<String, String>,
}

impl RowTransaction {
    /// Covers every field.
    pub fn compute_hash(&self) -> u64 {
        let json = serde_json::to_vec(self).expect("a transaction has no map with non-string keys");
        xxhash_rust::xxh3::xxh3_64(&json)
    }

    /// An append reads no row, so it can be checked against any version with its schema.
    pub fn is_append(&self) -> bool {
        !self.is_update && self.updated_fragments.is_empty() && self.removed_fragment_ids.is_empty()
    }
}

/// Translates `transaction` to an [`Intent::Write`] whose base is `base`, the version that it read.
pub async fn translate_row_transaction(
    base: &TableState,
    transaction: &RowTransaction,
    source: Arc<dyn TableSource>,
) -> Result<TranslatedCommit> {
    ensure!(
        measure_transaction_properties(&transaction.properties) <= MAX_PROPERTY_BYTES,
        LimitExceeded,
        "the transaction's properties take more than {MAX_PROPERTY_BYTES} bytes"
    );
    let schema = TableSchema::new(&base.definition)?;
    let translator = FragmentTranslator::new(base, &schema, source.clone(), Trust::Untrusted);
    let translations: Vec<_> = (transaction.new_fragments.iter())
        .map(|fragment| translate_new_fragment(&translator, fragment.into()))
        .collect();
    let new_fragments =
        stream::iter(translations).buffered(FRAGMENT_CONCURRENCY).try_collect::<Vec<_>>();
    let (new_fragments, mut deleted_rows) =
        futures::try_join!(new_fragments, list_deleted_rows(base, transaction, source.as_ref()))?;
    check_distinct_files(base.fragments.values().chain(&new_fragments))?;
    check_file_fields(&base.definition, new_fragments.iter().collect(), source.as_ref()).await?;
    let new_files =
        new_fragments.iter().flat_map(|new| std::iter::repeat(new).zip(&new.fragment.files));
    check_null_values(base, &schema, new_files.collect(), &source).await?;
    let row_count: usize =
        new_fragments.iter().map(|new| new.fragment.physical_row_count as usize).sum();
    ensure!(
        base.definition.primary_key.is_none()
            || row_count + deleted_rows.len() <= MAX_COMMIT_KEY_COUNT,
        LimitExceeded,
        "the transaction writes more than {MAX_COMMIT_KEY_COUNT} keys"
    );

    source.reserve_memory((row_count + deleted_rows.len()) as u64 * LISTED_ROW_BYTES).await?;
    // Lance puts the rows that keep their ids first in each fragment.
    let mut unreplaced_rows: HashMap<RowId, DeletedRow> =
        deleted_rows.iter().map(|row| (row.row_id, *row)).collect();
    let (mut replaced_rows, mut new_row_ids) = (Vec::new(), Vec::new());
    for FragmentState { fragment, .. } in &new_fragments {
        let first_index = new_row_ids.len();
        for row_id in fragment.row_ids.iter() {
            let row = unreplaced_rows.remove(&row_id).ok_or_else(|| {
                error!(InvalidInput, "a new row has the id {row_id}, but replaces no deleted row")
            })?;
            replaced_rows.push((new_row_ids.len() as u32, row));
            new_row_ids.push(row_id);
        }
        new_row_ids.resize(first_index + fragment.physical_row_count as usize, RowId(u64::MAX));
    }
    let new_states: Vec<_> = new_fragments.iter().collect();
    let new_keys = read_unique_keys(&new_states, &schema, &source).await?;
    let written_keys =
        list_changed_keys(base, &deleted_rows, &new_keys, new_row_ids, &schema, &source);
    let written_keys = written_keys.await?.ok_or_else(|| {
        error!(Unsupported, "a transaction that changes a primary key cannot be rebased")
    })?;
    let fragments = new_fragments.iter().map(|FragmentState { fragment, .. }| NewFragment {
        files: fragment.files.clone(),
        row_count: fragment.physical_row_count,
    });
    let is_unreplaced = |row: &&DeletedRow| unreplaced_rows.contains_key(&row.row_id);
    let write = WriteIntent {
        base_version: base.version,
        resolved_version: base.version,
        schema_hash: base.definition.schema_hash,
        fragments: fragments.collect(),
        replaced_rows,
        deleted_rows: deleted_rows.iter().filter(is_unreplaced).copied().collect(),
        written_keys,
        transaction_properties: transaction.properties.clone(),
        ..WriteIntent::default()
    };
    deleted_rows.sort_unstable_by_key(|row| row.row_id);
    let released_rows = ReleasedRows::Listed(deleted_rows);
    Ok(TranslatedCommit {
        intent: Intent::Write(write),
        new_keys,
        dependency_version: None,
        rollback_version: None,
        is_edit: !transaction.is_append(),
        needs_reload: false,
        index_correction: None,
        released_rows,
    })
}

/// The fragment's `row_ids` are those of the rows that it replaces.
async fn translate_new_fragment(
    translator: &FragmentTranslator<'_>,
    message: pb::DataFragment,
) -> Result<FragmentState> {
    let translate = async {
        ensure!(message.deletion_file.is_none(), Unsupported, "a new fragment has a deletion file");
        ensure!(!message.files.is_empty(), InvalidInput, "a new fragment has no data file");
        let (files, physical_row_count) = translator.translate_files(&message, &[]).await?;
        let (id, row_ids, lineage, lance_metadata) = Default::default();
        let mut fragment =
            Fragment { id, physical_row_count, files, row_ids, lineage, lance_metadata };
        fragment.row_ids = translator.read_row_ids(&message, &fragment).await?;
        Ok(FragmentState { fragment: Arc::new(fragment), deletions: None })
    };
    translate.await.map_err(|error| name_fragment(message.id, error))
}

/// The rows are grouped by fragment.
async fn list_deleted_rows(
    base: &TableState,
    transaction: &RowTransaction,
    source: &dyn TableSource,
) -> Result<Vec<DeletedRow>> {
    let find_offsets = async |id: u64, update: Option<pb::DataFragment>| {
        let old = u32::try_from(id).ok().and_then(|id| base.fragments.get(&FragmentId(id)));
        let old = old.ok_or_else(|| {
            error!(InvalidInput, "fragment {id} is not in version {}", base.version)
        })?;
        let Some(update) = update else { return Ok((old, find_deleted_offsets(old, None))) };
        let old_paths =
            old.fragment.files.iter().map(|file| source.get_file_namer().format_file_name(file));
        ensure!(
            old_paths.eq(update.files.into_iter().map(|file| file.path)),
            Unsupported,
            "a transaction that rewrites columns of fragment {id} cannot be rebased"
        );
        let offsets = match &update.deletion_file {
            Some(file) => read_deleted_offsets(source, id, file)
                .await
                .map_err(|error| name_fragment(id, error))?,
            None => Default::default(),
        };
        Ok((old, find_deleted_offsets(old, Some(&offsets))))
    };
    let updates = transaction
        .updated_fragments
        .iter()
        .map(|fragment| find_offsets(fragment.id, Some(fragment.into())));
    let mut reads: Vec<_> = updates.collect();
    reads.extend(transaction.removed_fragment_ids.iter().map(|id| find_offsets(id.0.into(), None)));
    let fragments: Vec<_> =
        stream::iter(reads).buffered(FRAGMENT_CONCURRENCY).try_collect().await?;
    let mut fragment_ids: Vec<_> = fragments.iter().map(|(old, _)| old.fragment.id).collect();
    fragment_ids.sort_unstable();
    ensure!(
        fragment_ids.is_sorted_by(|first, second| first < second),
        InvalidInput,
        "a fragment is listed twice"
    );
    ensure!(
        fragments.iter().map(|(_, offsets)| offsets.len()).sum::<u64>()
            <= MAX_COMMIT_KEY_COUNT as u64,
        LimitExceeded,
        "the transaction deletes more than {MAX_COMMIT_KEY_COUNT} rows"
    );
    Ok(fragments.into_iter().flat_map(|(old, offsets)| iter_rows(old, offsets)).collect())
}
