//! Searches key runs for a list of keys: first the directories, then the runs that they name and
//! the runs that no directory covers. Each step reads its records in parallel.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use pennon_core::{FragmentId, KeySlice, Result, error};

use crate::{KeyDigest, KeyDirectory, KeyRun, RecordAddress, Records, key_run::Buckets};

/// Bounds the records that a probe holds, to about 1 MiB.
const BATCH_RECORD_COUNT: usize = 512;
const RUN_LOAD_CONCURRENCY: usize = 32;
/// The slices that one lookup probes at a time.
const SLICE_CONCURRENCY: usize = 8;

/// The page cache, as a probe uses it.
pub trait KeyPageReader: Sync {
    /// Each record, or `None` if it is not cached.
    fn read_records(
        &self,
        addresses: &[RecordAddress],
    ) -> impl Future<Output = Vec<Option<Bytes>>> + Send;

    /// A whole run, which is built from the fragment's key column if necessary.
    fn load_run(&self, run: &KeyRun) -> impl Future<Output = Result<Records>> + Send;

    /// Reports that a page of `directory` is not cached.
    fn report_incomplete_directory(&self, directory: &Arc<KeyDirectory>);
}

/// A row that has a requested key. It may be deleted at the requested version.
#[derive(Clone, Copy, Debug)]
pub struct KeyHit {
    /// The key's index in the request.
    pub key_index: u32,
    pub fragment_id: FragmentId,
    pub offset: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct ProbeKey {
    hash: u64,
    pub key_index: u32,
}

impl ProbeKey {
    pub fn sort_keys(digests: &[KeyDigest]) -> Vec<Self> {
        let mut keys: Vec<_> = (0..)
            .zip(digests)
            .map(|(key_index, digest)| Self { hash: digest.get_hash(), key_index })
            .collect();
        keys.sort_unstable_by_key(|key| key.hash);
        keys
    }
}

/// The runs of some fragments. Those of a slice are arranged when a lookup first has a key of it.
pub struct ProbePlan(PlanLayout);

enum PlanLayout {
    Whole(RunSet),
    Sliced {
        /// Of any one slice.
        runs: Vec<KeyRun>,
        directories: Vec<Arc<KeyDirectory>>,
        sets: Vec<OnceLock<RunSet>>,
    },
}

impl ProbePlan {
    /// `runs` are whole, or all of one slice. The plan then stands for the runs of every slice.
    pub fn new(runs: Vec<KeyRun>, directories: &[Arc<KeyDirectory>]) -> Self {
        Self(match runs.first().and_then(|run| run.slice) {
            None => PlanLayout::Whole(RunSet::new(runs, directories)),
            Some(_) => PlanLayout::Sliced {
                runs,
                directories: directories.to_vec(),
                sets: KeySlice::iter_all().map(|_| OnceLock::new()).collect(),
            },
        })
    }

    pub fn is_sliced(&self) -> bool {
        matches!(self.0, PlanLayout::Sliced { .. })
    }

    pub fn get_size_bytes(&self) -> usize {
        let run_count = match &self.0 {
            PlanLayout::Whole(set) => set.runs.len(),
            PlanLayout::Sliced { runs, sets, .. } => {
                runs.len() * (1 + sets.iter().filter_map(OnceLock::get).count())
            }
        };
        run_count * (size_of::<KeyRun>() + size_of::<Option<u32>>())
    }

    /// The runs that hold the keys of `slice`.
    fn get_run_set(&self, slice: KeySlice) -> &RunSet {
        match &self.0 {
            PlanLayout::Whole(set) => set,
            PlanLayout::Sliced { runs, directories, sets } => {
                let list_runs = || runs.iter().map(|run| run.select_slice(slice)).collect();
                sets[slice.get_index()].get_or_init(|| RunSet::new(list_runs(), directories))
            }
        }
    }

    /// The indexes of the runs that a probe for a key of `slice` reads, since no directory covers them.
    pub(crate) fn get_uncovered_runs(&self, slice: KeySlice) -> &[u32] {
        &self.get_run_set(slice).uncovered_run_indexes
    }

    /// See [`RunSet::probe_keys`].
    pub(crate) async fn probe_keys(
        &self,
        reader: &impl KeyPageReader,
        digests: &[KeyDigest],
        keys: &[ProbeKey],
        is_needed: impl Fn(u32) -> bool + Sync,
        loads_runs: bool,
        hits: &mut Vec<KeyHit>,
    ) -> Result<bool> {
        if let Some(set) = self.get_whole_runs() {
            return set.probe_keys(reader, digests, keys, is_needed, loads_runs, hits).await;
        }
        let get_slice = |key: &ProbeKey| KeySlice::from_hash(key.hash);
        let groups: Vec<_> =
            keys.chunk_by(|left, right| get_slice(left) == get_slice(right)).collect();
        let probe_slice = |group_index: usize| {
            let (keys, is_needed) = (groups[group_index], &is_needed);
            let set = self.get_run_set(get_slice(&keys[0]));
            async move {
                let mut hits = Vec::new();
                let probe = set.probe_keys(reader, digests, keys, is_needed, loads_runs, &mut hits);
                Result::Ok((probe.await?, hits))
            }
        };
        let mut probes =
            stream::iter(0..groups.len()).map(probe_slice).buffer_unordered(SLICE_CONCURRENCY);
        let mut is_complete = true;
        while let Some((is_slice_complete, slice_hits)) = probes.try_next().await? {
            is_complete &= is_slice_complete;
            hits.extend(slice_hits);
        }
        Ok(is_complete)
    }

    /// `None` for sliced runs, which keys that were written together do not share.
    pub(crate) fn get_whole_runs(&self) -> Option<&RunSet> {
        if let PlanLayout::Whole(set) = &self.0 { Some(set) } else { None }
    }
}

/// Whole runs, or those of one slice, arranged by the directories that cover them.
pub(crate) struct RunSet {
    runs: Vec<KeyRun>,
    /// For each run of a directory, its index in `runs` if it has one.
    directories: Vec<(Arc<KeyDirectory>, Vec<Option<u32>>)>,
    uncovered_run_indexes: Vec<u32>,
}

/// A bucket of a run or a directory, and the keys that belong in it.
struct BucketProbe {
    target_index: u32,
    address: RecordAddress,
    key_range: Range<usize>,
}

impl RunSet {
    fn new(runs: Vec<KeyRun>, directories: &[Arc<KeyDirectory>]) -> Self {
        let slice = runs.first().and_then(|run| run.slice);
        // Two fragments may share a file. The second one's runs stay uncovered.
        let mut run_indexes: HashMap<_, _> =
            runs.iter().map(|run| run.extent_key).zip(0..).collect();
        let mut is_covered = vec![false; runs.len()];
        let mut covering_directories = Vec::new();
        for directory in directories.iter().filter(|directory| directory.get_slice() == slice) {
            let indexes: Vec<Option<u32>> =
                directory.iter_run_keys().map(|key| run_indexes.remove(&key)).collect();
            indexes.iter().flatten().for_each(|&index| is_covered[index as usize] = true);
            if indexes.iter().any(Option::is_some) {
                covering_directories.push((directory.clone(), indexes));
            }
        }
        let uncovered_run_indexes =
            (0..runs.len() as u32).filter(|&index| !is_covered[index as usize]).collect();
        Self { runs, directories: covering_directories, uncovered_run_indexes }
    }

    /// Appends to `hits` every row with one of `keys`, which are in hash order and refer to
    /// `digests`, in the runs whose index `is_needed`. Returns false if it skipped a run that is
    /// not cached, which it does only without `loads_runs`.
    async fn probe_keys(
        &self,
        reader: &impl KeyPageReader,
        digests: &[KeyDigest],
        keys: &[ProbeKey],
        is_needed: impl Fn(u32) -> bool + Sync,
        loads_runs: bool,
        hits: &mut Vec<KeyHit>,
    ) -> Result<bool> {
        let mut direct_run_indexes = self.uncovered_run_indexes.clone();
        let mut candidates = self
            .search_directories(reader, digests, keys, &is_needed, &mut direct_run_indexes)
            .await;
        direct_run_indexes.retain(|&run_index| is_needed(run_index));
        candidates.sort_unstable_by_key(|(run_index, key)| (*run_index, key.hash));
        let candidate_keys: Vec<_> = candidates.iter().map(|candidate| candidate.1).collect();
        let mut remaining_keys = candidate_keys.as_slice();
        let mut targets: Vec<RunTarget> =
            direct_run_indexes.iter().map(|&index| (&self.runs[index as usize], keys)).collect();
        for group in candidates.chunk_by(|left, right| left.0 == right.0) {
            let run_keys;
            (run_keys, remaining_keys) = remaining_keys.split_at(group.len());
            targets.push((&self.runs[group[0].0 as usize], run_keys));
        }
        let missing_targets = search_cached_runs(reader, digests, targets, hits).await;
        if loads_runs {
            search_loaded_runs(reader, digests, &missing_targets, hits).await?;
        }
        Ok(loads_runs || missing_targets.is_empty())
    }

    /// Keys that were written together are often requested together, as in a scan. If two of the
    /// first, the middle and the last key share a run, this searches the runs of those three for all
    /// `keys`, which saves a read of each directory for each key. Otherwise it returns false.
    pub(crate) async fn probe_common_runs(
        &self,
        reader: &impl KeyPageReader,
        digests: &[KeyDigest],
        keys: &[ProbeKey],
        is_needed: impl Fn(u32) -> bool + Sync,
        hits: &mut Vec<KeyHit>,
    ) -> Result<bool> {
        let sampled_indexes = [0, digests.len() as u32 / 2, digests.len() as u32 - 1];
        let (mut sampled_keys, mut sampled_hits) = (keys.to_vec(), Vec::new());
        sampled_keys.retain(|key| sampled_indexes.contains(&key.key_index));
        self.probe_keys(reader, digests, &sampled_keys, is_needed, false, &mut sampled_hits)
            .await?;
        let count_hits = |run: &KeyRun| {
            let is_in_run = |hit: &&KeyHit| {
                hit.fragment_id == run.fragment.id && run.offsets.contains(&hit.offset)
            };
            sampled_hits.iter().filter(is_in_run).count()
        };
        let runs = self.runs.iter().filter(|run| count_hits(run) > 0);
        let targets: Vec<RunTarget> = runs.map(|run| (run, keys)).collect();
        let has_common_run = targets.iter().any(|target| count_hits(target.0) > 1);
        if has_common_run {
            search_cached_runs(reader, digests, targets, hits).await;
        }
        Ok(has_common_run)
    }

    /// Returns pairs of a run index and a key that the run may hold. The runs of a directory that
    /// lacks a page are added to `direct_run_indexes` instead.
    async fn search_directories(
        &self,
        reader: &impl KeyPageReader,
        digests: &[KeyDigest],
        keys: &[ProbeKey],
        is_needed: &(impl Fn(u32) -> bool + Sync),
        direct_run_indexes: &mut Vec<u32>,
    ) -> Vec<(u32, ProbeKey)> {
        let mut batcher = Batcher::default();
        let (mut candidates, mut is_incomplete) = (Vec::new(), vec![false; self.directories.len()]);
        loop {
            let describe_directory = |index: usize| {
                let (directory, run_indexes) = &self.directories[index];
                let is_skipped = is_incomplete[index]
                    || !run_indexes.iter().flatten().any(|&run_index| is_needed(run_index));
                let get_address = |bucket_index| directory.get_bucket_address(bucket_index);
                (if is_skipped { &[] } else { keys }, directory.get_buckets(), get_address)
            };
            let may_contain = |index: usize, key: &ProbeKey| {
                self.directories[index].0.may_contain(digests[key.key_index as usize])
            };
            let probes =
                batcher.list_probes(self.directories.len(), describe_directory, may_contain);
            if probes.is_empty() {
                return candidates;
            }
            for (probe, record) in probes.iter().zip(read_buckets(reader, &probes).await) {
                let (directory, run_indexes) = &self.directories[probe.target_index as usize];
                let Some(record) = record else {
                    if !std::mem::replace(&mut is_incomplete[probe.target_index as usize], true) {
                        reader.report_incomplete_directory(directory);
                        direct_run_indexes.extend(run_indexes.iter().flatten());
                    }
                    continue;
                };
                for key in &keys[probe.key_range.clone()] {
                    let found_indexes = (directory.find_runs(&record, key.hash))
                        .filter_map(|index| *run_indexes.get(index)?)
                        .filter(|&run_index| is_needed(run_index));
                    candidates.extend(found_indexes.map(|run_index| (run_index, *key)));
                }
            }
        }
    }
}

/// A run, and the keys to search it for.
type RunTarget<'a> = (&'a KeyRun, &'a [ProbeKey]);

/// Returns the targets whose run is not cached.
async fn search_cached_runs<'a>(
    reader: &impl KeyPageReader,
    digests: &[KeyDigest],
    targets: Vec<RunTarget<'a>>,
    hits: &mut Vec<KeyHit>,
) -> Vec<RunTarget<'a>> {
    let (mut batcher, mut is_missing) = (Batcher::default(), vec![false; targets.len()]);
    loop {
        let describe_run = |index: usize| {
            let (run, keys) = targets[index];
            let get_address = |bucket_index| run.get_bucket_address(bucket_index);
            (if is_missing[index] { &[] } else { keys }, run.get_buckets(), get_address)
        };
        let probes = batcher.list_probes(targets.len(), describe_run, |_, _| true);
        if probes.is_empty() {
            break;
        }
        for (probe, record) in probes.iter().zip(read_buckets(reader, &probes).await) {
            let (run, keys) = targets[probe.target_index as usize];
            match record {
                Some(record) => {
                    join_keys(run, &record, digests, &keys[probe.key_range.clone()], hits)
                }
                None => is_missing[probe.target_index as usize] = true,
            }
        }
    }
    targets.into_iter().zip(is_missing).filter(|target| target.1).map(|target| target.0).collect()
}

/// Searches each run as it is loaded, because the cache may evict it at once.
async fn search_loaded_runs(
    reader: &impl KeyPageReader,
    digests: &[KeyDigest],
    targets: &[RunTarget<'_>],
    hits: &mut Vec<KeyHit>,
) -> Result<()> {
    let mut loads = stream::iter(0..targets.len())
        .map(|index| async move { Ok((index, reader.load_run(targets[index].0).await?)) })
        .buffer_unordered(RUN_LOAD_CONCURRENCY);
    while let Some((index, records)) = TryStreamExt::try_next(&mut loads).await? {
        let (run, keys): (&KeyRun, &[ProbeKey]) = targets[index];
        let get_bucket = |key: &ProbeKey| run.get_buckets().select_bucket(key.hash);
        for keys in keys.chunk_by(|left, right| get_bucket(left) == get_bucket(right)) {
            let record = records.get_record(get_bucket(&keys[0])).ok_or_else(|| {
                error!(Internal, "a key run of fragment {} lacks a bucket", run.fragment.id)
            })?;
            join_keys(run, &record, digests, keys, hits);
        }
    }
    Ok(())
}

/// Takes logarithmic time in the number of `keys`, which a bulk write makes far larger than a bucket.
fn join_keys(
    run: &KeyRun,
    record: &[u8],
    digests: &[KeyDigest],
    keys: &[ProbeKey],
    hits: &mut Vec<KeyHit>,
) {
    // The usual bucket of a fetch has one key, and then no entry needs its hash.
    if let [ProbeKey { key_index, .. }] = *keys {
        let entries =
            run.decode_keys(record).filter(|entry| entry.0 == digests[key_index as usize]);
        let fragment_id = run.fragment.id;
        return hits.extend(entries.map(|(_, offset)| KeyHit { key_index, fragment_id, offset }));
    }
    for (digest, offset) in run.decode_keys(record) {
        let hash = digest.get_hash();
        let keys = &keys[keys.partition_point(|key| key.hash < hash)..];
        for &ProbeKey { key_index, .. } in keys.iter().take_while(|key| key.hash == hash) {
            if digests[key_index as usize] == digest {
                hits.push(KeyHit { key_index, fragment_id: run.fragment.id, offset });
            }
        }
    }
}

async fn read_buckets(reader: &impl KeyPageReader, probes: &[BucketProbe]) -> Vec<Option<Bytes>> {
    let addresses: Vec<_> = probes.iter().map(|probe| probe.address).collect();
    reader.read_records(&addresses).await
}

/// A cursor over the buckets that the keys of several targets need.
#[derive(Default)]
struct Batcher {
    target_index: usize,
    key_position: usize,
}

impl Batcher {
    /// `describe_target` gives a target's keys, its buckets and the address of each. A bucket is
    /// read only if its target `may_contain` one of its keys. The result is empty after the last target.
    fn list_probes<'a, A: Fn(u32) -> RecordAddress>(
        &mut self,
        target_count: usize,
        describe_target: impl Fn(usize) -> (&'a [ProbeKey], Buckets, A),
        may_contain: impl Fn(usize, &ProbeKey) -> bool,
    ) -> Vec<BucketProbe> {
        let mut probes = Vec::new();
        while self.target_index < target_count {
            let (keys, buckets, get_address) = describe_target(self.target_index);
            let get_bucket = |key: &ProbeKey| buckets.select_bucket(key.hash);
            while let Some(first_key) = keys.get(self.key_position) {
                if probes.len() == BATCH_RECORD_COUNT {
                    return probes;
                }
                if !may_contain(self.target_index, first_key) {
                    self.key_position += 1;
                    continue;
                }
                let (start, bucket_index) = (self.key_position, get_bucket(first_key));
                let is_in_bucket = |key: &ProbeKey| get_bucket(key) == bucket_index;
                // An exponential search: a bucket has one key of a fetch, or thousands of a write.
                let mut bound = 2;
                while keys.get(start + bound).is_some_and(is_in_bucket) {
                    bound *= 2;
                }
                let window = &keys[start..keys.len().min(start + bound)];
                self.key_position += window.partition_point(is_in_bucket);
                probes.push(BucketProbe {
                    target_index: self.target_index as u32,
                    address: get_address(bucket_index),
                    key_range: start..self.key_position,
                });
            }
            (self.target_index, self.key_position) = (self.target_index + 1, 0);
        }
        probes
    }
}
