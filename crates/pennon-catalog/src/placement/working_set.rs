//! Estimates the part of each shard that a cache which is smaller than the data should hold.
//!
//! Such a cache keeps what was fetched within some recent interval. If fetches hit a shard's bytes at
//! random, they reach `1 - exp(-load * reach / size)` of it, where `reach` is the bytes that one fetch
//! a second touches in that interval. The reach is chosen so that the working sets fill the cache.

/// About ten seconds of fetches that each touch ten extents. It keeps idle shards out of use when
/// the others leave room.
const MAX_REACH_BYTES: f64 = 64e6;
const BISECTION_STEP_COUNT: usize = 24;

/// Takes the bytes and the fetches a second of each shard. The results add up to at most
/// `max_total_bytes`.
pub(super) fn estimate_working_sets(shards: &[(f64, f64)], max_total_bytes: f64) -> Vec<f64> {
    let iter_sizes = |reach_bytes: f64| {
        shards.iter().map(move |(bytes, load)| -bytes * (-load * reach_bytes / bytes).exp_m1())
    };
    let (mut min_bytes, mut max_bytes) = (0.0, MAX_REACH_BYTES);
    for _ in 0..BISECTION_STEP_COUNT {
        let reach_bytes = f64::midpoint(min_bytes, max_bytes);
        match iter_sizes(reach_bytes).sum::<f64>() <= max_total_bytes {
            true => min_bytes = reach_bytes,
            false => max_bytes = reach_bytes,
        }
    }
    iter_sizes(min_bytes).collect()
}
