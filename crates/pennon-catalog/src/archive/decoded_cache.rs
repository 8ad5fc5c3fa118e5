//! Values that were decoded from the archive's immutable blocks.

use std::hash::Hash;

use pennon_core::Result;
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};

const ESTIMATED_ENTRY_COUNT: usize = 256;

#[derive(Clone)]
struct SizeWeighter;

impl<K, V> Weighter<K, (V, u64)> for SizeWeighter {
    fn weight(&self, _: &K, (_, size_bytes): &(V, u64)) -> u64 {
        *size_bytes
    }
}

pub(crate) struct DecodedCache<K, V>(Cache<K, (V, u64), SizeWeighter>);

impl<K: Clone + Eq + Hash, V: Clone> DecodedCache<K, V> {
    pub fn new(capacity_bytes: u64) -> Self {
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(ESTIMATED_ENTRY_COUNT)
            .weight_capacity(capacity_bytes)
            .build();
        let options = options.expect("both capacities are set");
        Self(Cache::with_options(options, SizeWeighter, Default::default(), Default::default()))
    }

    pub fn retain_values(&self, is_kept: impl Fn(&V) -> bool) {
        self.0.retain(|_, (value, _)| is_kept(value));
    }

    /// Concurrent callers share one `load`, which returns the value and its size. A value of over half
    /// the capacity counts as half: it is the most expensive one to load again.
    pub async fn get_or_load(
        &self,
        key: K,
        load: impl Future<Output = Result<(V, u64)>>,
    ) -> Result<V> {
        let capacity_bytes = self.0.capacity();
        let min_bytes = capacity_bytes / ESTIMATED_ENTRY_COUNT as u64;
        let load = async {
            let (value, size_bytes) = load.await?;
            Ok((value, size_bytes.clamp(min_bytes, capacity_bytes / 2)))
        };
        self.0.get_or_insert_async(&key, load).await.map(|(value, _)| value)
    }
}
