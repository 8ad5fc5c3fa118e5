//! The memory of one step of a write.
//!
//! A step waits for memory only at its start, when it holds no memory and no key lock, so writes
//! cannot deadlock. If it then needs more than is free, it releases everything and starts again
//! with a larger reservation. Only [`WorkingMemory::try_reacquire`] waits under a key lock, and briefly.
//! The message of its request stays reserved: see [`MemoryBudget::reserve_with_message`].

use std::{sync::Arc, time::Duration};

use arrow::{array::RecordBatch, datatypes::Schema};
use pennon_core::{ErrorKind, Result, error};
use pennon_rows::measure_json_tree;
use tokio::time::{Instant, timeout};

use crate::runtime::{InStage, MemoryBudget, MemoryClass, Reservation, Stage};

/// How long a step that has received a long upload repeats a reservation that times out.
const UPLOAD_RESERVATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The writes that wait for a key lock may hold the memory that its holder waits for.
const LOCKED_RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Evaluates to the result of the future `$step`, which is repeated after each shortage of the
/// [`WorkingMemory`] `$memory`.
macro_rules! run_step {
    ($memory:ident, $step:expr) => {
        loop {
            $memory.acquire().await?;
            let result = $step.await;
            if !$memory.has_shortage() {
                break result;
            }
        }
    };
}
pub(super) use run_step;

pub struct WorkingMemory {
    budget: Arc<MemoryBudget>,
    reservations: Vec<Reservation>,
    /// What [`Self::acquire`] reserves.
    initial_bytes: usize,
    /// The most that the reservations hold together.
    max_reserved_bytes: usize,
    /// What the transport holds for the step's request until the reply.
    message_bytes: usize,
    has_shortage: bool,
    has_restarted: bool,
    retry_timeout: Duration,
    input_bytes: usize,
    row_bytes: usize,
    key_bytes: usize,
    json_tree_bytes: usize,
}

impl WorkingMemory {
    pub fn new(budget: &Arc<MemoryBudget>, estimated_bytes: usize) -> Self {
        let max_reserved_bytes = budget.get_max_bytes(MemoryClass::Request);
        Self {
            budget: budget.clone(),
            reservations: Vec::new(),
            initial_bytes: estimated_bytes.min(max_reserved_bytes),
            max_reserved_bytes,
            message_bytes: 0,
            has_shortage: false,
            has_restarted: false,
            retry_timeout: Duration::ZERO,
            input_bytes: 0,
            row_bytes: 0,
            key_bytes: 0,
            json_tree_bytes: 0,
        }
    }

    /// For a step whose failure would make the client repeat a long upload.
    pub fn with_long_timeout(self) -> Self {
        Self { retry_timeout: UPLOAD_RESERVATION_TIMEOUT, ..self }
    }

    /// For a step of a request of which the transport holds `message_bytes` until the reply.
    pub fn with_message(self, message_bytes: usize) -> Self {
        Self { message_bytes, ..self }
    }

    /// For a step whose requirements include the contents of its request. The transport holds
    /// `message_bytes` of the same pool for them until the reply, so the step cannot wait for those.
    pub fn with_reserved_message(self, message_bytes: usize) -> Self {
        let max_reserved_bytes = self.max_reserved_bytes.saturating_sub(message_bytes);
        Self {
            initial_bytes: self.initial_bytes.min(max_reserved_bytes),
            max_reserved_bytes,
            message_bytes,
            ..self
        }
    }

    pub async fn acquire(&mut self) -> Result<()> {
        self.reservations.clear();
        (self.has_shortage, self.input_bytes, self.row_bytes, self.key_bytes) = Default::default();
        let deadline = Instant::now() + self.retry_timeout;
        let Self { ref budget, initial_bytes, message_bytes, .. } = *self;
        // Only the reply releases a large message, for which other steps may wait.
        let may_retry = || !budget.is_large_message(message_bytes) && Instant::now() < deadline;
        loop {
            match budget
                .reserve_with_message(MemoryClass::Request, initial_bytes, message_bytes)
                .in_stage(Stage::Queue)
                .await
            {
                Err(error) if error.kind == ErrorKind::Overloaded && may_retry() => {}
                reservation => return reservation.map(|it| self.reservations.push(it)),
            }
        }
    }

    /// As [`Self::acquire`], for optional work. `None` if it would wait, or if others do.
    pub fn try_acquire(mut self) -> Option<Self> {
        if self.budget.is_contended(MemoryClass::Request) {
            return None;
        }
        let reservation = self.budget.try_reserve(MemoryClass::Request, self.initial_bytes).ok()?;
        self.reservations.push(reservation);
        Some(self)
    }

    /// Ends a shortage ahead of the pool's queue, for a step that keeps its key lock and `key_bytes`
    /// and has dropped all else. If it returns false, the step must restart.
    pub async fn try_reacquire(&mut self, key_bytes: usize) -> bool {
        self.shrink_to(key_bytes);
        let Some(reservation) = self.reservations.first_mut() else { return false };
        let resize = timeout(LOCKED_RESERVATION_TIMEOUT, reservation.resize(self.initial_bytes));
        self.has_shortage = !matches!(resize.await, Ok(Ok(())));
        self.has_restarted |= self.has_shortage;
        if !self.has_shortage {
            self.reservations.truncate(1);
        }
        !self.has_shortage
    }

    /// Whether a requirement has failed that the next [`Self::acquire`] will cover.
    pub fn has_shortage(&self) -> bool {
        self.has_shortage
    }

    /// Sets the size of the loaded and the decoded Arrow IPC messages.
    pub fn require_input(&mut self, size_bytes: usize) -> Result<()> {
        self.input_bytes = size_bytes;
        self.grow()
    }

    /// Sets the size of the converted rows and their encodings.
    pub fn require_rows(&mut self, size_bytes: usize) -> Result<()> {
        self.row_bytes = size_bytes;
        self.grow()
    }

    /// Covers the parsing of the JSON values of `rows`, which is repeated when they are encoded.
    pub fn require_json_tree(&mut self, rows: &RecordBatch, schema: &Schema) -> Result<()> {
        self.json_tree_bytes = self.json_tree_bytes.max(measure_json_tree(rows, schema));
        self.grow()
    }

    pub fn get_key_bytes(&self) -> usize {
        self.key_bytes
    }

    pub fn require_keys(&mut self, size_bytes: usize) -> Result<()> {
        self.key_bytes = size_bytes;
        self.grow()
    }

    /// Sets the size of the commit request with its keys, once no input and no rows are held.
    pub fn require_commit(&mut self, size_bytes: usize) -> Result<()> {
        (self.input_bytes, self.row_bytes, self.json_tree_bytes) = (0, 0, 0);
        self.require_keys(size_bytes)
    }

    /// Releases what exceeds `size_bytes`, which must cover the rest of the step.
    pub fn shrink_to(&mut self, mut size_bytes: usize) {
        for reservation in &mut self.reservations {
            reservation.shrink_to(size_bytes);
            size_bytes -= reservation.get_size_bytes();
        }
    }

    /// Releases what is not required yet. A step that has lost its key lock to a shortage keeps it,
    /// so that it finishes.
    pub fn release_spare_bytes(&mut self) {
        if !self.has_restarted {
            self.shrink_to(self.input_bytes + self.row_bytes + self.key_bytes);
        }
    }

    fn grow(&mut self) -> Result<()> {
        let required_bytes = self.input_bytes.saturating_add(self.row_bytes + self.key_bytes);
        let held_bytes: usize = self.reservations.iter().map(Reservation::get_size_bytes).sum();
        if required_bytes.saturating_add(self.json_tree_bytes) <= held_bytes {
            return Ok(());
        }
        let max_bytes = self.budget.get_max_bytes(MemoryClass::Request);
        if required_bytes > max_bytes {
            return Err(error!(
                LimitExceeded,
                "the write needs {required_bytes} bytes of memory ({} for decoded record batches, {} for rows, {} for keys), and a node with memory_bytes {} allows {max_bytes}; send smaller record batches or fewer rows",
                self.input_bytes,
                self.row_bytes,
                self.key_bytes,
                self.budget.get_total_bytes()
            ));
        }
        let max_bytes = self.max_reserved_bytes;
        // A tree is only an estimate, so one that exceeds the pool takes all of it and is not refused.
        let required_bytes = max_bytes.min(required_bytes + self.json_tree_bytes);
        if required_bytes <= held_bytes {
            return Ok(());
        }
        // Geometric growth bounds the number of reservations and of restarts.
        let target_bytes = required_bytes.max(held_bytes + held_bytes / 2).min(max_bytes);
        let reservation = self.budget.try_reserve(MemoryClass::Request, target_bytes - held_bytes);
        if reservation.is_err() {
            metrics::counter!("pennon_write_memory_restarts_total").increment(1);
            self.has_shortage = true;
            self.initial_bytes = target_bytes.max(2 * self.initial_bytes).min(max_bytes);
        }
        reservation.map(|reservation| self.reservations.push(reservation))
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn steps_that_each_need_more_than_is_free_restart_and_do_not_deadlock() {
        let budget = MemoryBudget::open_for_test(128 << 20).await;
        let (max_bytes, barrier) = (budget.get_max_bytes(MemoryClass::Request), Barrier::new(2));
        let run = async || {
            let (mut memory, mut attempt_count) = (WorkingMemory::new(&budget, max_bytes / 2), 0);
            run_step!(memory, async {
                attempt_count += 1;
                if attempt_count == 1 {
                    barrier.wait().await;
                }
                memory.require_rows(max_bytes)
            })
            .map(|()| attempt_count)
        };
        let (first_count, second_count) = tokio::try_join!(run(), run()).unwrap();
        assert_eq!(first_count.max(second_count), 2);
    }

    #[tokio::test]
    async fn holder_of_a_key_lock_precedes_the_queue_and_does_not_wait_for_ever() {
        let budget = MemoryBudget::open_for_test(128 << 20).await;
        let max_bytes = budget.get_max_bytes(MemoryClass::Request);
        let mut memory = WorkingMemory::new(&budget, max_bytes / 4);
        memory.acquire().await.unwrap();
        let _key_waiter = budget.reserve(MemoryClass::Request, max_bytes / 4).await.unwrap();
        let mut memory_waiter = Box::pin(budget.reserve(MemoryClass::Request, max_bytes));
        assert!(futures::poll!(&mut memory_waiter).is_pending());

        memory.require_rows(max_bytes / 2).unwrap_err();
        assert!(memory.try_reacquire(1024).await && !memory.has_shortage());
        memory.require_rows(max_bytes / 2).unwrap();

        memory.require_rows(max_bytes).unwrap_err();
        assert!(!memory.try_reacquire(1024).await && memory.has_shortage());
    }

    #[tokio::test]
    async fn first_step_with_a_large_message_precedes_the_queue_and_the_second_is_refused() {
        let budget = MemoryBudget::open_for_test(128 << 20).await;
        let max_bytes = budget.get_max_bytes(MemoryClass::Request);
        let run_step = async |message: Reservation| {
            let memory = WorkingMemory::new(&budget, max_bytes / 2).with_long_timeout();
            memory.with_message(message.get_size_bytes()).acquire().await
        };
        let [mut first, second] = [(); 2].map(|()| {
            Box::pin(run_step(budget.try_reserve(MemoryClass::Message, max_bytes / 3).unwrap()))
        });
        let mut bulk_load = Box::pin(budget.reserve(MemoryClass::Request, max_bytes));
        assert!(futures::poll!(&mut bulk_load).is_pending());
        assert!(futures::poll!(&mut first).is_pending());
        let refusal = futures::FutureExt::now_or_never(second).unwrap().unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Overloaded);
        first.await.unwrap();
        drop(bulk_load.await.unwrap());
    }

    #[tokio::test]
    async fn step_that_can_never_fit_is_refused_without_a_restart() {
        let budget = MemoryBudget::open_for_test(128 << 20).await;
        let mut memory = WorkingMemory::new(&budget, usize::MAX);
        memory.acquire().await.unwrap();
        memory.require_input(budget.get_max_bytes(MemoryClass::Request)).unwrap();
        assert_eq!(memory.require_keys(1).unwrap_err().kind, ErrorKind::LimitExceeded);
        assert!(!memory.has_shortage());
    }
}
