//! A reservation that the concurrent steps of one operation add to.

use std::sync::Arc;

use pennon_core::Result;
use tokio::sync::Mutex;

use super::{MemoryBudget, MemoryClass, Reservation};

/// Holds its bytes until it shrinks or is dropped.
pub struct GrowingReservation(Mutex<Reservation>);

impl GrowingReservation {
    pub fn new(budget: &Arc<MemoryBudget>, class: MemoryClass) -> Self {
        Self(Mutex::new(budget.create_empty_reservation(class)))
    }

    pub async fn grow(&self, added_bytes: u64) -> Result<()> {
        let mut reservation = self.0.lock().await;
        let size_bytes = reservation.get_size_bytes().saturating_add(added_bytes as usize);
        reservation.resize(size_bytes).await
    }

    pub async fn shrink(&self, removed_bytes: u64) -> Result<()> {
        let mut reservation = self.0.lock().await;
        let size_bytes = reservation.get_size_bytes().saturating_sub(removed_bytes as usize);
        reservation.resize(size_bytes).await
    }
}
