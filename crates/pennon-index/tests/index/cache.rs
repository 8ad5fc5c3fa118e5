//! A page cache in a hash map, which builds missing runs from the model's stored rows.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use pennon_core::{ExtentKey, Fragment, KeySlice, Result, TableId};
use pennon_index::*;

use crate::model::{ModelPageKeys, ModelTable, encode_keys};

#[derive(Default)]
pub struct ModelCache {
    pub extents: HashMap<ExtentKey, Records>,
    pub directories: Vec<Arc<KeyDirectory>>,
    pub is_sliced: bool,
    pub record_read_count: usize,
    pub run_build_count: usize,
    pub incomplete_directory_count: usize,
}

pub struct CacheReader<'a> {
    pub cache: &'a Mutex<ModelCache>,
    pub table: &'a ModelTable,
}

pub fn list_runs(fragment: &Arc<Fragment>, slice: Option<KeySlice>) -> Vec<KeyRun> {
    if ModelPageKeys.find_first_sequential_key(fragment).is_some() {
        return Vec::new();
    }
    KeyRun::list_for_fragment(TableId(1), &fragment.id.0.to_le_bytes(), fragment, slice)
}

impl CacheReader<'_> {
    pub fn get_run(&self, run: &KeyRun) -> Records {
        let ModelCache { extents, run_build_count, .. } = &mut *self.cache.lock().unwrap();
        let build_run = || {
            *run_build_count += 1;
            let values = &self.table.stored_rows[&run.fragment.id];
            let keys = encode_keys(run.offsets.clone().map(|offset| values[offset as usize].0));
            let entries = keys.iter().map(KeyDigest::new).zip(run.offsets.clone());
            run.encode_keys(
                entries.filter(|it| run.slice.is_none_or(|slice| slice == it.0.get_slice())),
            )
        };
        extents.entry(run.extent_key).or_insert_with(build_run).clone()
    }

    /// Applies the merges that are due for the head's fragments.
    pub fn merge_directories(&self, max_row_count: u32) {
        match self.get_plan_slice() {
            None => self.merge_slice_directories(None, max_row_count),
            Some(_) => KeySlice::iter_all()
                .for_each(|it| self.merge_slice_directories(Some(it), max_row_count)),
        }
    }

    pub fn get_plan_slice(&self) -> Option<KeySlice> {
        self.cache.lock().unwrap().is_sliced.then_some(KeySlice::FIRST)
    }

    fn merge_slice_directories(&self, slice: Option<KeySlice>, max_row_count: u32) {
        let fragments = self.table.history.get_head().fragments.values();
        let runs: Vec<_> = fragments.flat_map(|state| list_runs(&state.fragment, slice)).collect();
        let list_directories = || {
            let mut directories = self.cache.lock().unwrap().directories.clone();
            directories.retain(|directory| directory.get_slice() == slice);
            directories
        };
        while let Some(merge) =
            DirectoryMerge::plan(runs.iter(), &list_directories(), max_row_count)
        {
            let mut builder = DirectoryBuilder::new(&merge.runs);
            for (index, run) in merge.runs.iter().enumerate() {
                builder.add_run(index, run, &self.get_run(run).data);
            }
            let (directory, extents) = builder.finish();
            let mut cache = self.cache.lock().unwrap();
            cache.extents.extend(extents);
            cache.directories.retain(|old| !merge.replaced_directories.contains(old));
            cache.directories.extend((!merge.runs.is_empty()).then(|| Arc::new(directory)));
        }
    }
}

impl KeyPageReader for CacheReader<'_> {
    async fn read_records(&self, addresses: &[RecordAddress]) -> Vec<Option<Bytes>> {
        let mut cache = self.cache.lock().unwrap();
        cache.record_read_count += addresses.len();
        addresses.iter().map(|(key, index)| cache.extents.get(key)?.get_record(*index)).collect()
    }

    async fn load_run(&self, run: &KeyRun) -> Result<Records> {
        Ok(self.get_run(run))
    }

    fn report_incomplete_directory(&self, directory: &Arc<KeyDirectory>) {
        let mut cache = self.cache.lock().unwrap();
        cache.incomplete_directory_count += 1;
        cache.directories.retain(|other| other != directory);
    }
}
