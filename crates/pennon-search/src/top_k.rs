//! The nearest of a stream of neighbors.

use std::{cmp::Ordering, collections::BinaryHeap};

/// Ordered by distance, and then by id, so that every node breaks a tie in the same way.
#[derive(Clone, Copy, Debug)]
pub struct Neighbor<Id> {
    pub distance: f32,
    pub id: Id,
}

impl<Id: Ord> Ord for Neighbor<Id> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.distance.total_cmp(&other.distance).then_with(|| self.id.cmp(&other.id))
    }
}

impl<Id: Ord> PartialOrd for Neighbor<Id> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<Id: Ord> PartialEq for Neighbor<Id> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<Id: Ord> Eq for Neighbor<Id> {}

/// It keeps no neighbor whose distance is infinite or NaN.
pub struct TopK<Id> {
    capacity: usize,
    heap: BinaryHeap<Neighbor<Id>>,
    max_distance: f32,
}

impl<Id: Ord> TopK<Id> {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, heap: BinaryHeap::new(), max_distance: f32::MAX }
    }

    /// Sets the first value of [`Self::get_max_distance`].
    pub fn limit_distance(self, max_distance: f32) -> Self {
        Self { max_distance: max_distance.min(f32::MAX), ..self }
    }

    pub fn get_count(&self) -> usize {
        self.heap.len()
    }

    pub fn is_full(&self) -> bool {
        self.heap.len() == self.capacity
    }

    /// A neighbor at a greater distance is not kept.
    #[inline]
    pub fn get_max_distance(&self) -> f32 {
        self.max_distance
    }

    pub fn insert(&mut self, neighbor: Neighbor<Id>) {
        if !(f32::MIN..=self.max_distance).contains(&neighbor.distance) {
            return;
        }
        if !self.is_full() {
            self.heap.push(neighbor);
        } else if let Some(mut farthest) = self.heap.peek_mut().filter(|it| neighbor < **it) {
            *farthest = neighbor;
        }
        if let Some(farthest) = self.heap.peek().filter(|_| self.is_full()) {
            self.max_distance = farthest.distance;
        }
    }

    pub fn contains_id(&self, id: &Id) -> bool {
        self.heap.iter().any(|neighbor| neighbor.id == *id)
    }

    /// Nearest first.
    pub fn into_sorted_neighbors(self) -> Vec<Neighbor<Id>> {
        self.heap.into_sorted_vec()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ties_go_to_the_lowest_id_and_only_finite_distances_are_kept() {
        let list_ids = |capacity| {
            let mut top = TopK::new(capacity);
            for (id, distance) in
                [(5, 2.0), (1, f32::NAN), (4, 2.0), (2, -f32::INFINITY), (9, -1.0)]
            {
                top.insert(Neighbor { distance, id });
            }
            Vec::from_iter(top.into_sorted_neighbors().iter().map(|neighbor| neighbor.id))
        };
        assert_eq!(list_ids(2), [9, 4]);
        assert_eq!(list_ids(10), [9, 4, 5]);
    }
}
