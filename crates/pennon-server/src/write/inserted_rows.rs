//! The conflict of a delete by row id with the commit that inserted one of its rows.
//!
//! The catalog finds it through the row's primary key, so a table without one needs this check. A
//! row's origin never changes, so no later commit can invalidate the result.

use pennon_core::{DeletedRow, Error, ErrorKind, Result, RowId, TableState, Version, error};

use super::commit::Write;

impl Write<'_> {
    /// Fails if one of `rows`, which are live at `version`, was inserted after the base version.
    pub async fn check_inserted_rows(&self, version: Version, rows: &[DeletedRow]) -> Result<()> {
        let Some(base_version) = self.options.base_version.filter(|base| *base < version) else {
            return Ok(());
        };
        let state = self.table.get_history().get_state(version).ok_or_else(|| {
            error!(Unavailable, "version {version} expired while the write read it")
        })?;
        state.check_not_lost(base_version)?;
        let insertion = match state.definition.has_stable_row_ids {
            true => find_newest_row(&state, rows),
            false => self.search_newest_fragment(base_version, &state, rows).await?,
        };
        match insertion.filter(|(version, _)| *version > base_version) {
            None => Ok(()),
            Some((winning_version, row_id)) => {
                Err(Error::from_inserted_row(winning_version, row_id, base_version))
            }
        }
    }

    /// Without stable row ids a row is as old as its fragment, and fragment ids grow.
    async fn search_newest_fragment(
        &self,
        base_version: Version,
        latest_state: &TableState,
        rows: &[DeletedRow],
    ) -> Result<Option<(Version, RowId)>> {
        let Some(row) = rows.iter().max_by_key(|row| row.address.fragment_id) else {
            return Ok(None);
        };
        let start_version = latest_state.skip_version_gaps(base_version);
        let (mut first, mut last) = (start_version, latest_state.version);
        let mut candidate = first;
        while first < last {
            let state = self.writer.tables.get_base_state(&self.table, candidate).await;
            let state = state.map_err(|error| match error.kind {
                ErrorKind::VersionNotFound => {
                    error!(Expired, "base version {base_version} is too old: {error}")
                }
                _ => error,
            })?;
            match row.address.fragment_id < state.next_fragment_id {
                true => last = candidate,
                false => first = candidate.get_next(),
            }
            candidate = Version(first.0.midpoint(last.0));
        }
        Ok((first > start_version).then_some((first, row.row_id)))
    }
}

fn find_newest_row(state: &TableState, rows: &[DeletedRow]) -> Option<(Version, RowId)> {
    let find_origin = |row: &DeletedRow| {
        let fragment = &state.fragments.get(&row.address.fragment_id)?.fragment;
        Some((fragment.lineage.created_at.get_version(row.address.offset)?, row.row_id))
    };
    // A Lance client may have written any lineage.
    rows.iter().filter_map(find_origin).filter(|(version, _)| *version <= state.version).max()
}
