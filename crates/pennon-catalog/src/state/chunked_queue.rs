//! A queue whose clones share their items, in little more memory than the items take.
//!
//! `imbl::Vector` allocates chunks of 64 items, and four of them once it outgrows the first. That is
//! 14 KB for the garbage entries of each table.

use std::sync::Arc;

use imbl::Vector;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const CHUNK_ITEM_COUNT: usize = 64;
const GROWTH_ITEM_COUNT: usize = 8;

/// A clone takes constant time. It is serialized as a sequence.
#[derive(Clone, Debug)]
pub(crate) struct ChunkedQueue<T: Clone> {
    /// None is empty.
    chunks: Vector<Arc<Vec<T>>>,
    /// The leading items of the first chunk that were removed.
    removed_count: usize,
    item_count: usize,
}

impl<T: Clone> Default for ChunkedQueue<T> {
    fn default() -> Self {
        Self { chunks: Vector::new(), removed_count: 0, item_count: 0 }
    }
}

impl<T: Clone> ChunkedQueue<T> {
    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).skip(self.removed_count)
    }

    pub fn front(&self) -> Option<&T> {
        self.chunks.front().map(|chunk| &chunk[self.removed_count])
    }

    pub fn push_back(&mut self, item: T) {
        if self.chunks.back().is_none_or(|chunk| chunk.len() == CHUNK_ITEM_COUNT) {
            self.chunks.push_back(Arc::default());
        }
        let chunk = Arc::make_mut(self.chunks.back_mut().expect("a chunk was added"));
        if chunk.len() == chunk.capacity() {
            chunk.reserve_exact(
                chunk.len().clamp(1, GROWTH_ITEM_COUNT).min(CHUNK_ITEM_COUNT - chunk.len()),
            );
        }
        chunk.push(item);
        self.item_count += 1;
    }

    pub fn pop_front(&mut self) -> Option<T> {
        let item = self.front()?.clone();
        self.item_count -= 1;
        self.removed_count += 1;
        if self.item_count == 0 {
            *self = Self::default();
        } else if self.removed_count == CHUNK_ITEM_COUNT {
            self.chunks.pop_front();
            self.removed_count = 0;
        }
        Some(item)
    }
}

impl<T: Clone + Serialize> Serialize for ChunkedQueue<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de, T: Clone + Deserialize<'de>> Deserialize<'de> for ChunkedQueue<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut queue = Self::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|item| queue.push_back(item));
        Ok(queue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_and_its_clones_agree_with_a_vector_and_share_its_encoding() {
        let (mut queue, mut expected) = (ChunkedQueue::default(), Vector::new());
        let mut clones = Vec::new();
        for (push_count, pop_count) in
            [(3, 5), (64, 63), (1, 1), (200, 64), (0, 70), (7, 300), (9, 0)]
        {
            for item in 0..push_count {
                queue.push_back(item);
                expected.push_back(item);
            }
            (0..pop_count).for_each(|_| assert_eq!(queue.pop_front(), expected.pop_front()));
            clones.push((queue.clone(), expected.clone()));
        }
        for (queue, expected) in clones {
            assert_eq!((queue.len(), queue.front()), (expected.len(), expected.front()));
            let bytes = postcard::to_stdvec(&queue).unwrap();
            assert_eq!(bytes, postcard::to_stdvec(&expected).unwrap());
            assert!(
                postcard::from_bytes::<ChunkedQueue<i32>>(&bytes).unwrap().iter().eq(&expected)
            );
        }
    }
}
