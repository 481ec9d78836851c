//! The threads that send to crowds.
//!
//! A frame wakes all its readers at once. On the threads that take submissions,
//! every write would wait behind that crowd, several times over. So a connection that joins
//! a crowd moves to these threads, which also yield the processor to the others. Calls are answered
//! here too.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

use crate::priority::Priority;

/// A runtime beside the process's own, such as for connections that follow crowded groups.
pub(crate) struct SendThreads(Option<Runtime>);

impl SendThreads {
    pub(crate) fn start(name: &str, priority: Priority) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .thread_name(name)
            .on_thread_start(move || priority.take())
            .enable_all()
            .build()?;
        Ok(Self(Some(runtime)))
    }

    #[expect(clippy::expect_used, reason = "it is there until dropped")]
    pub(crate) fn handle(&self) -> &Handle {
        self.0.as_ref().expect("there until dropped").handle()
    }
}

impl Drop for SendThreads {
    /// Waits for the connections to be dropped, since they keep the node's data folder locked. Only
    /// inside another runtime, where nothing may wait, are the threads left to end by themselves.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take_if(|_| Handle::try_current().is_ok()) {
            runtime.shutdown_background();
        }
    }
}
