//! The threads that send the commits, and their acknowledgements to the workers.
//!
//! Each further thread of a runtime is woken to look for work, which costs as much as a commit. So
//! their number follows the workload, and the sampler's blocking reads stay on other threads.

use std::{future::poll_fn, io, pin::pin};

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

/// It may be dropped inside another runtime.
pub struct CommitRuntime(Option<Runtime>);

impl CommitRuntime {
    pub fn start(thread_count: usize) -> io::Result<Self> {
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(thread_count).thread_name("writers").enable_all();
        Ok(Self(Some(builder.build()?)))
    }

    fn get_runtime(&self) -> &Runtime {
        self.0.as_ref().expect("only drop takes the runtime")
    }

    pub fn spawn_task(
        &self,
        task: impl Future<Output = ()> + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        AbortOnDropHandle::new(self.get_runtime().spawn(task))
    }

    /// Polls `future` on the calling thread. Its sockets and the tasks that it spawns belong to
    /// this runtime.
    pub async fn run_in_context<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| {
            let _guard = self.get_runtime().enter();
            future.as_mut().poll(context)
        })
        .await
    }
}

impl Drop for CommitRuntime {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
