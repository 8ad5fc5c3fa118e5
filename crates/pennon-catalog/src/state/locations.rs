//! Finds live and removed tables by their location.

use std::sync::Arc;

use imbl::OrdSet;
use pennon_core::{TableId, layout};

use super::{CatalogState, TableRecord};

/// The tables that are not at the default location of their id. It is derived, and in no snapshot.
#[derive(Clone, Debug, Default)]
pub(super) struct LocationIndex(OrdSet<(Arc<str>, TableId)>);

impl LocationIndex {
    pub fn insert(&mut self, location: &str, table_id: TableId) {
        if location != layout::get_default_table_location(table_id) {
            self.0.insert((location.into(), table_id));
        }
    }

    pub fn remove(&mut self, location: &str, table_id: TableId) {
        self.0.remove(&(Arc::from(location), table_id));
    }

    fn iter_from(&self, location: &str) -> impl Iterator<Item = &(Arc<str>, TableId)> + use<'_> {
        self.0.range((Arc::from(location), TableId(0))..)
    }
}

fn is_inside(inner: &str, outer: &str) -> bool {
    inner.strip_prefix(outer).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl CatalogState {
    /// Follows the reading of a snapshot.
    pub fn rebuild_location_index(&mut self) {
        let live_tables = self.metadata.tables.iter().map(|(id, info)| (id, &info.location));
        let removed_tables = self.removed_tables.iter().map(|(id, it)| (id, &it.location));
        for (table_id, location) in live_tables.chain(removed_tables) {
            self.locations.insert(location, *table_id);
        }
    }

    /// The live and dropped tables whose location is, contains or is inside `location`, which is
    /// not [`layout::TABLE_PREFIX`].
    pub fn iter_overlapping_tables(&self, location: &str) -> impl Iterator<Item = TableId> {
        let prefix = format!("{location}/");
        let inner_tables =
            self.locations.iter_from(&prefix).take_while(move |it| it.0.starts_with(&prefix));
        let table_ids = self.iter_containing_tables(location).map(|(table_id, _)| table_id);
        table_ids.chain(inner_tables.map(|it| it.1)).filter(|table_id| {
            self.tables.contains_key(table_id)
                || self.removed_tables.get(table_id).is_some_and(|removed| removed.is_dropped)
        })
    }

    /// The live and removed tables whose location is or contains `key`.
    pub fn iter_containing_tables(
        &self,
        key: &str,
    ) -> impl Iterator<Item = (TableId, &Arc<TableRecord>)> {
        let prefixes = key.match_indices('/').map(|(index, _)| &key[..index]).chain([key]);
        let indexed_tables = prefixes.flat_map(|prefix| {
            self.locations.iter_from(prefix).take_while(move |it| *it.0 == *prefix)
        });
        let mut table_ids = Vec::from_iter(indexed_tables.map(|it| it.1));
        table_ids.extend(layout::parse_default_table_id(key).filter(|id| !table_ids.contains(id)));
        table_ids.into_iter().filter_map(move |table_id| {
            let (location, table) = match self.metadata.tables.get(&table_id) {
                Some(info) => (&info.location, self.tables.get(&table_id)?),
                None => self.removed_tables.get(&table_id).map(|it| (&it.location, &it.table))?,
            };
            is_inside(key, location).then_some((table_id, table))
        })
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{TableInfo, TableName, TableState};

    use super::*;
    use crate::state::Retention;

    #[test]
    fn index_finds_the_tables_that_a_scan_finds_also_after_a_rebuild() {
        let mut state = CatalogState::default();
        let build_name = |name: &str| TableName::parse_identifier(name, "$");
        let default_info = state.declare_table(&build_name("t"), 0, &Default::default()).unwrap();
        for location in ["a/b", "a/b.c", "a/bc/d", "e", "tables/9.lance"] {
            let (name, location) = (build_name(location), location.to_owned());
            let head = TableState::new_uncommitted(TableId(state.next_table_id));
            let table = TableRecord::new(head, Retention::new(0, 0), 0);
            state
                .add_table(TableInfo { name, location, ..(*default_info).clone() }, table)
                .unwrap();
        }
        state.remove_table(TableId(3), true).unwrap();
        state.remove_table(TableId(4), false).unwrap();
        let mut restored_state = CatalogState { locations: Default::default(), ..state.clone() };
        restored_state.rebuild_location_index();
        for (location, expected_ids) in [
            ("a", &[1, 2, 3][..]),
            ("a/b", &[1]),
            ("a/b/x/y", &[1]),
            ("a/bc", &[3]),
            ("a/c", &[]),
            ("e", &[]),
            ("tables/0.lance/data", &[0]),
            ("tables/1.lance", &[]),
            ("tables/9.lance", &[5]),
        ] {
            for state in [&state, &restored_state] {
                let ids = Vec::from_iter(state.iter_overlapping_tables(location).map(|id| id.0));
                assert_eq!(ids, expected_ids, "{location}");
            }
        }
        assert_eq!(state.iter_containing_tables("e/data").count(), 1);
    }
}
