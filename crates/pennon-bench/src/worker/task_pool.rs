//! Runs each job on a task of its own, and reuses the tasks.
//!
//! Spawning a task for each fetch allocates and copies its future, in memory that the answers have
//! evicted from the CPU's cache. The task that finished last is the most likely to be in it.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    ops::Range,
    pin::pin,
    rc::Rc,
    task::{Poll, Waker},
};

use crate::prefetch::{get_address_range, prefetch_range};

/// Dropping it leaves the started jobs running.
pub struct TaskPool<T, F> {
    run_job: F,
    idle_slots: Rc<RefCell<Vec<Rc<JobSlot<T>>>>>,
}

struct JobSlot<T> {
    job: Cell<Option<T>>,
    waker: Cell<Option<Waker>>,
    /// The memory of the task's future.
    addresses: Cell<(usize, usize)>,
}

impl<T: 'static, F: AsyncFn(T) + Clone + 'static> TaskPool<T, F> {
    pub fn new(run_job: F) -> Self {
        Self { run_job, idle_slots: Rc::default() }
    }

    /// The job never waits for another one.
    pub fn start_job(&self, job: T) {
        let idle_slot = self.idle_slots.borrow_mut().pop();
        let slot = idle_slot.unwrap_or_else(|| self.spawn_task());
        slot.job.set(Some(job));
        let (start, end) = slot.addresses.get();
        prefetch_range(start..end);
        if let Some(waker) = slot.waker.take() {
            waker.wake();
        }
    }

    fn spawn_task(&self) -> Rc<JobSlot<T>> {
        let slot = Rc::new(JobSlot {
            job: Cell::new(None),
            waker: Cell::new(None),
            addresses: Cell::new((0, 0)),
        });
        let (run_job, idle_slots) = (self.run_job.clone(), self.idle_slots.clone());
        let own_slot = slot.clone();
        tokio::task::spawn_local(async move {
            let mut future = pin!(async {
                loop {
                    let job = poll_fn(|context| {
                        own_slot.job.take().map(Poll::Ready).unwrap_or_else(|| {
                            own_slot.waker.set(Some(context.waker().clone()));
                            Poll::Pending
                        })
                    });
                    run_job(job.await).await;
                    idle_slots.borrow_mut().push(own_slot.clone());
                }
            });
            let Range { start, end } = get_address_range(&*future);
            own_slot.addresses.set((start, end));
            poll_fn(|context| {
                prefetch_range(start..end);
                future.as_mut().poll(context)
            })
            .await
        });
        slot
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    #[tokio::test(flavor = "local")]
    async fn blocked_job_delays_no_other_and_finished_tasks_are_reused() {
        let (sender, mut task_ids) = mpsc::unbounded_channel();
        let pool = TaskPool::new(async move |release: oneshot::Receiver<()>| {
            release.await.ok();
            sender.send(tokio::task::id()).unwrap();
        });
        let (release, blocked_job) = oneshot::channel();
        pool.start_job(blocked_job);
        pool.start_job(oneshot::channel().1);
        let first_id = task_ids.recv().await;
        pool.start_job(oneshot::channel().1);
        assert_eq!(task_ids.recv().await, first_id);
        drop((pool, release));
        assert_ne!(task_ids.recv().await, first_id);
    }
}
