//! Loads single rows, so that a full cache does not replace an extent for each miss.
//!
//! An extent costs a hundred times the bytes of a row, and in a full cache it evicts one that is
//! about as useful. So each missing row earns credit, and a miss loads its extent only if the credit
//! pays for that. Extents thus return in proportion to their misses. The credit shrinks while evicted
//! extents soon miss, because a load then only exchanges one extent in use for another.
//! See journal/row-loads.md.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use pennon_cache::Extent;
use pennon_core::{Result, TableState};
use pennon_lance::{LimitedSource, WHOLE_FILE_BYTES, read_fragment_row, take_fragment_rows};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{
    LoadOptions, PageStore, RowReference, RowSource, estimate_row_bytes, read_ahead::is_small_table,
};
use crate::runtime::{MemoryBudget, MemoryClass};

/// These two apply while the cache evicts only extents that are not in use.
const CREDIT_BYTES_PER_MISSING_ROW: usize = 32 << 10;
const CREDIT_BYTES_PER_S: f64 = (64 << 20) as f64;
/// They fall to this share, which also applies to small tables, once half of the evicted extents miss.
const MIN_CREDIT_SHARE: f64 = 1.0 / 16.0;
const MAX_CREDIT_BYTES: usize = 64 << 20;
/// A row takes about one request for each column, as a whole extent does.
const MAX_SINGLE_ROW_COUNT: usize = 3;
/// A load of up to this size costs no more than that of a row.
const MAX_FREE_LOAD_BYTES: usize = 128 << 10;
/// A small file that is read for a few rows earns this share of its cost, as a divisor. It bounds the
/// share of whole tables in the reads of the store and in the writes of the disk.
const TAKE_CREDIT_DIVISOR: isize = 4;
/// A request to the store costs as much CPU time as this many bytes.
const REQUEST_COST_BYTES: usize = 64 << 10;
/// The state of the Lance reader, and the pages around the row's values.
const READER_BYTES: usize = 48 << 10;
/// The loads that credit has paid for take at most this share of the memory for loads, as a divisor.
/// Rows would otherwise queue behind them.
const PAID_LOAD_DIVISOR: usize = 2;
/// A compaction frees space for a moment. For this long after it was full, a cache still counts as
/// full whenever loads take more than the share above.
const FULL_CACHE_HYSTERESIS: Duration = Duration::from_secs(5);

/// Bounds the memory of the queued and running loads that credit has paid for.
pub(super) struct PaidLoadLimit {
    /// One permit is a byte.
    semaphore: Semaphore,
    max_bytes: usize,
}

impl PaidLoadLimit {
    pub fn new(memory: &MemoryBudget) -> Self {
        let max_bytes = memory.get_max_bytes(MemoryClass::Load) / PAID_LOAD_DIVISOR;
        Self { semaphore: Semaphore::new(max_bytes), max_bytes }
    }

    /// A load that exceeds the limit runs alone.
    fn try_acquire(&self, size_bytes: usize) -> Option<SemaphorePermit<'_>> {
        let permit_count = u32::try_from(size_bytes.min(self.max_bytes)).unwrap_or(u32::MAX);
        self.semaphore.try_acquire_many(permit_count).ok()
    }
}

/// How the missing rows of one extent are loaded.
pub(super) enum LoadPlan<'a> {
    Rows,
    /// Hold the permit until the load has ended.
    Extent(Option<SemaphorePermit<'a>>),
}

/// The bytes of extents that misses may load into a full cache.
pub(super) struct ExtentCredit {
    /// Negative after the load of a small table, whose size is known only once it has started.
    balance_bytes: isize,
    updated_at: Instant,
}

impl ExtentCredit {
    pub fn new(now: Instant) -> Self {
        Self { balance_bytes: MAX_CREDIT_BYTES as isize, updated_at: now }
    }

    fn add_credit(&mut self, missing_row_count: usize, credit_share: f64, now: Instant) {
        let elapsed = now.saturating_duration_since(self.updated_at);
        self.updated_at += elapsed;
        let added_bytes = elapsed.as_secs_f64() * CREDIT_BYTES_PER_S
            + (missing_row_count * CREDIT_BYTES_PER_MISSING_ROW) as f64;
        self.change_balance((added_bytes * credit_share) as isize);
    }

    pub fn change_balance(&mut self, added_bytes: isize) {
        self.balance_bytes = (self.balance_bytes + added_bytes).min(MAX_CREDIT_BYTES as isize);
    }

    fn try_spend_credit(&mut self, size_bytes: usize) -> bool {
        let is_affordable = self.balance_bytes >= size_bytes as isize;
        self.balance_bytes -= if is_affordable { size_bytes as isize } else { 0 };
        is_affordable
    }
}

/// The credit that one request for `size_bytes` is worth.
pub(super) fn compute_load_cost(size_bytes: usize) -> isize {
    (REQUEST_COST_BYTES + size_bytes) as isize
}

/// How the misses of one request are loaded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoadUnit {
    Extent,
    /// Single rows, unless there is credit for their extent.
    RowOrExtent,
    /// The rows of a small table that has no credit for a whole load. A fetch of it needs most of its
    /// extents, so one of them is worth little.
    SmallTableRows,
}

impl PageStore {
    /// Call it for every miss of a table, also for one that is then refused: a node that cannot load
    /// all missing rows then spends its loads on extents.
    ///
    /// It starts the load of a small table, if that is affordable and `is_scan` is false.
    pub(crate) fn select_load_unit(
        self: &Arc<Self>,
        source: &RowSource,
        head: TableState,
        missing_row_count: usize,
        is_scan: bool,
    ) -> LoadUnit {
        let (is_small, is_full) = (is_small_table(&head), self.is_cache_full());
        let has_credit = !is_full || {
            let (mut credit, row_count, credit_share) = match is_small {
                true => (self.table_credit.lock(), 0, MIN_CREDIT_SHARE),
                false => (
                    self.extent_credit.lock(),
                    missing_row_count,
                    (1.0 - self.cache.get_refault_share()).powi(4),
                ),
            };
            credit.add_credit(row_count, credit_share.max(MIN_CREDIT_SHARE), Instant::now());
            credit.balance_bytes > 0
        };
        match is_small {
            true if is_scan || self.warm_small_table(source, head, has_credit, is_full) => {
                LoadUnit::Extent
            }
            _ if !is_full => LoadUnit::Extent,
            true => LoadUnit::SmallTableRows,
            false => LoadUnit::RowOrExtent,
        }
    }

    fn is_cache_full(&self) -> bool {
        let (is_full, mut full_at) = (self.cache.is_full(), self.cache_full_at.lock());
        if is_full {
            *full_at = Some(Instant::now());
        }
        let used_share = 1.0 - self.runtime.memory.get_free_share(MemoryClass::Load);
        is_full
            || used_share > 1.0 / PAID_LOAD_DIVISOR as f32
                && full_at.is_some_and(|time| time.elapsed() < FULL_CACHE_HYSTERESIS)
    }

    /// Reads the files of one fragment whole, and caches only `rows`, in RAM.
    pub(super) async fn cache_small_fragment_rows(
        self: &Arc<Self>,
        source: &RowSource,
        rows: &[RowReference],
    ) -> Result<()> {
        let LoadOptions { priority, admission } = LoadOptions::TRIAL;
        let pages = source.get_pages(&rows[0].fragment);
        let files = self.open_small_fragment(source.table_id, &pages, priority).await?;
        if files.read_files(self, &pages.fragment, priority).await? {
            let cost_bytes = compute_load_cost(pages.fragment.get_size_bytes() as usize);
            self.table_credit.lock().change_balance(cost_bytes / TAKE_CREDIT_DIVISOR);
        }
        metrics::counter!("pennon_row_store_loads_total").increment(rows.len() as u64);
        let size_bytes = READER_BYTES + 3 * rows.len() * estimate_row_bytes(&pages.fragment);
        let _memory = self.reserve_load(MemoryClass::Decode, size_bytes, priority).await?;
        let offsets: Vec<_> = rows.iter().map(|row| row.offset).collect();
        let (schema, files) = (&source.schemas.lance, LimitedSource::new(files));
        let batch =
            take_fragment_rows(schema, &pages.fragment, &offsets, None, files.clone()).await;
        if batch.is_err() && files.limit.has_stopped_read() {
            // The fetch then loads each row or extent under its own reservation.
            return Ok(());
        }
        let records = source.schemas.codec.encode_batch(&batch?)?;
        for (row, record) in rows.iter().zip(records.iter_rows()) {
            let record = Extent::from_record(records.data.slice_ref(record));
            self.cache.insert_record(row.address, &record, admission).await;
        }
        Ok(())
    }

    /// For `row_count` rows of the extent of `row`. It pays for the extent, if necessary.
    pub(super) fn plan_load(
        &self,
        source: &RowSource,
        row: &RowReference,
        row_count: usize,
        unit: LoadUnit,
    ) -> LoadPlan<'_> {
        let key = row.address.0;
        self.cache.record_miss(key);
        if unit == LoadUnit::Extent
            || row_count > MAX_SINGLE_ROW_COUNT
            || self.cache.is_loading(key)
            || self.cache.contains(key)
        {
            return LoadPlan::Extent(None);
        }
        let (pages, row_bytes) =
            (source.get_pages(&row.fragment), estimate_row_bytes(&row.fragment));
        let extent_bytes =
            pages.get_extent_offsets(pages.layout.get_extent_index(row.offset)).len() * row_bytes;
        let (load_bytes, copy_count) = match row.fragment.get_size_bytes() {
            size_bytes @ ..=WHOLE_FILE_BYTES => (size_bytes as usize, 1),
            _ => (extent_bytes, 2),
        };
        if load_bytes <= MAX_FREE_LOAD_BYTES.max(2 * row_count * row_bytes) {
            return LoadPlan::Extent(None);
        }
        match self.paid_load_limit.try_acquire(copy_count * load_bytes) {
            permit @ Some(_) if self.extent_credit.lock().try_spend_credit(load_bytes) => {
                LoadPlan::Extent(permit)
            }
            _ => LoadPlan::Rows,
        }
    }

    /// Reads one row from the store, and caches it in RAM. Concurrent calls share one load. Call it
    /// on a load thread.
    pub(super) async fn load_row(
        self: &Arc<Self>,
        source: &RowSource,
        row: &RowReference,
        options: LoadOptions,
    ) -> Result<Bytes> {
        // Each step of the decoding copies the row. The reader also holds the chunk table of each
        // narrow column's page, at about a byte for each row.
        let size_bytes = READER_BYTES
            + 3 * estimate_row_bytes(&row.fragment)
            + row.fragment.physical_row_count as usize;
        let mut memory = self.reserve_load(MemoryClass::Load, size_bytes, options.priority).await?;
        let (page_store, source, fragment, offset) =
            (self.clone(), source.clone(), row.fragment.clone(), row.offset);
        let read_row = async move {
            metrics::counter!("pennon_row_store_loads_total").increment(1);
            let files =
                page_store.open_store_reader(source.table_id, true, options.priority).await?;
            let read = |files| read_fragment_row(&source.schemas.lance, &fragment, offset, files);
            let pool = (MemoryClass::Load, options.priority);
            let batch = page_store.read_within_memory(files, &mut memory, pool, read).await?;
            let row = source.schemas.codec.encode_batch(&batch)?.data;
            memory.shrink_to(row.len());
            Ok(memory.attach(row))
        };
        self.cache.get_or_load_record(row.address, options.admission, || Box::pin(read_row)).await
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, sync::atomic::Ordering::Relaxed, time::Duration};

    use futures::future::try_join_all;
    use pennon_cache::{Admission, ExtentKey};
    use pennon_core::{RowId, Version};
    use pennon_proto::service::{FetchRequest, RowSelector, VersionSelector};

    use super::*;
    use crate::test_node::*;

    async fn insert_other_extents(node: &TestNode, keys: Range<u128>, admission: Admission) {
        let extent = Extent::from_chunks(vec![0; 500_000].into(), 4000);
        for key in keys.map(ExtentKey) {
            node.pages.cache.insert_with_backpressure(key, extent.clone(), admission).await;
        }
        node.pages.cache.flush().await;
    }

    /// The node's cache is full of other data, and only misses earn credit.
    async fn start_full_node(row_count: usize) -> (TestNode, Vec<String>) {
        let texts = generate_texts(row_count, 4000);
        let node = TestNode::start(&texts).await;
        node.tables.get_table(TABLE_ID).unwrap().is_warm.store(true, Relaxed);
        insert_other_extents(&node, 0..500, Admission::Normal).await;
        let updated_at = Instant::now() + Duration::from_secs(3600);
        for credit in [&node.pages.extent_credit, &node.pages.table_credit] {
            *credit.lock() = ExtentCredit { balance_bytes: 0, updated_at };
        }
        (node, texts)
    }

    async fn check_fetch(node: &TestNode, texts: &[String], row_ids: Vec<u64>) -> Result<()> {
        let rows = RowSelector::RowIds(row_ids.iter().copied().map(RowId).collect());
        let (table_id, version) = (TABLE_ID, VersionSelector::Pinned(Version::FIRST));
        let request =
            FetchRequest { table_id, version, rows, columns: None, known_schema_hash: None };
        let batch = node.fetcher.fetch(&request).await?.to_record_batch()?;
        check_rows(&batch, texts, row_ids.into_iter().map(|row_id| row_id as i64));
        Ok(())
    }

    fn count_cached_extents(node: &TestNode) -> usize {
        node.fragment_pages.iter_extent_keys().filter(|key| node.pages.cache.contains(*key)).count()
    }

    #[tokio::test]
    async fn concurrent_misses_in_a_full_cache_load_and_cache_only_their_rows() {
        let (node, texts) = start_full_node(6000).await;
        node.pages.extent_credit.lock().balance_bytes = isize::MIN;
        let fetch_rows = || check_fetch(&node, &texts, vec![5999, 0, 300, 0]);
        try_join_all((0..5).map(|_| fetch_rows())).await.unwrap();
        let read_count = node.count_store_reads();
        fetch_rows().await.unwrap();
        assert_eq!(node.count_store_reads(), read_count);
        // Three rows, and the one range of the key column that they share.
        assert_eq!(node.pages.cache.get_statistics().load_count, 4);
        assert_eq!(count_cached_extents(&node), 0);
    }

    #[tokio::test]
    async fn extent_returns_to_a_full_cache_once_its_misses_have_paid_for_it() {
        let (node, texts) = start_full_node(6000).await;
        let extent_bytes = node.fragment_pages.get_extent_offsets(0).len()
            * estimate_row_bytes(&node.fragment_pages.fragment);
        for row_id in 0..extent_bytes.div_ceil(CREDIT_BYTES_PER_MISSING_ROW) {
            assert_eq!(count_cached_extents(&node), 0);
            check_fetch(&node, &texts, vec![row_id as u64]).await.unwrap();
        }
        assert_eq!(count_cached_extents(&node), 1);
    }

    #[tokio::test]
    async fn large_fetch_from_a_full_cache_loads_the_extents_in_which_it_lacks_many_rows() {
        let (node, texts) = start_full_node(6000).await;
        node.pages.extent_credit.lock().balance_bytes = isize::MIN;
        let row_ids = (0..200).chain((1000..6000).step_by(100)).collect();
        check_fetch(&node, &texts, row_ids).await.unwrap();
        assert!(node.pages.cache.contains(node.fragment_pages.layout.get_extent_key(0)));
        assert!(count_cached_extents(&node) < node.fragment_pages.count_extents() as usize / 2);
    }

    #[tokio::test]
    async fn small_table_returns_to_a_full_cache_only_once_its_misses_have_earned_credit() {
        for row_count in [40, 600] {
            let (node, texts) = start_full_node(row_count).await;
            let (last_id, read_count) = (row_count as u64 - 1, node.count_store_reads());
            for _ in ["miss", "hit"] {
                check_fetch(&node, &texts, vec![last_id, 0, 17, 0]).await.unwrap();
                assert_eq!(node.count_store_reads(), read_count + 1);
            }
            assert_eq!(count_cached_extents(&node), 0);
            check_fetch(&node, &texts, vec![1]).await.unwrap();
            node.wait_until_cached().await;
            assert!(node.pages.table_credit.lock().balance_bytes < 0);
        }
    }

    #[tokio::test]
    async fn misses_load_few_extents_while_evicted_extents_are_in_use() {
        let (node, texts) = start_full_node(6000).await;
        for key in 500..1000 {
            insert_other_extents(&node, key..key + 1, Admission::Normal).await;
            (0..key)
                .map(ExtentKey)
                .filter(|key| !node.pages.cache.contains(*key))
                .for_each(|key| node.pages.cache.record_miss(key));
        }
        for row_id in (0..6000).step_by(60) {
            check_fetch(&node, &texts, vec![row_id]).await.unwrap();
        }
        assert_eq!(count_cached_extents(&node), 0);
    }

    #[tokio::test]
    async fn credit_pays_for_no_more_extents_than_half_of_the_memory_for_loads() {
        let (node, texts) = start_full_node(6000).await;
        node.pages.extent_credit.lock().balance_bytes = MAX_CREDIT_BYTES as isize;
        let (memory, class, pages) =
            (&node.runtime.memory, MemoryClass::Load, &node.fragment_pages);
        let pool = memory.reserve(class, memory.get_max_bytes(class)).await.unwrap();
        let get_first_row_id = |index| u64::from(pages.get_extent_offsets(index).start);
        let row_ids: Vec<_> = (0..20).map(get_first_row_id).collect();
        let release_pool = async {
            while memory.count_waiters(class) < row_ids.len() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            drop(pool);
            Ok(())
        };
        tokio::try_join!(check_fetch(&node, &texts, row_ids.clone()), release_pool).unwrap();
        let extent_bytes = pages.get_extent_offsets(0).len() * estimate_row_bytes(&pages.fragment);
        let reserved_bytes = 2 * extent_bytes * count_cached_extents(&node);
        assert!(
            (1..=memory.get_max_bytes(class) / 2).contains(&reserved_bytes),
            "{reserved_bytes}"
        );
    }

    #[tokio::test]
    async fn cache_that_was_just_full_loads_rows_while_loads_are_busy() {
        let (node, _) = start_full_node(6000).await;
        let table = node.tables.get_table(TABLE_ID).unwrap();
        let select_unit = || node.pages.select_load_unit(&node.source, table.get_head(), 1, false);
        let (memory, class) = (&node.runtime.memory, MemoryClass::Load);
        let pool = memory.reserve(class, memory.get_max_bytes(class)).await.unwrap();
        assert!(select_unit() == LoadUnit::RowOrExtent);
        (0..500).for_each(|key| node.pages.cache.remove(ExtentKey(key)));
        assert!(select_unit() == LoadUnit::RowOrExtent);
        drop(pool);
        assert!(select_unit() == LoadUnit::Extent);
    }

    #[test]
    fn credit_accrues_with_time_up_to_its_maximum() {
        let now = Instant::now();
        let mut credit = ExtentCredit::new(now);
        credit.add_credit(1, 1.0, now + Duration::from_secs(1000));
        assert!(credit.try_spend_credit(MAX_CREDIT_BYTES) && !credit.try_spend_credit(1));
        credit.add_credit(0, 1.0 / 16.0, now + Duration::from_secs(1002));
        assert!(credit.try_spend_credit(8 << 20) && !credit.try_spend_credit(1));
    }
}
