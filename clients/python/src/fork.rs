//! Keeps a forked child away from its parent's connections.
//!
//! The child has a copy of the runtime's memory, but none of its threads. A call would never complete, a replica would
//! silently stay at one revision, and a lock that another thread held during the fork would never be released.

use std::sync::OnceLock;

use pyo3::PyResult;
use pyo3::exceptions::PyRuntimeError;

/// Whether an ancestor of this process has called this function, as every call on the runtime does.
pub fn is_forked() -> bool {
    static RUNTIME_PROCESS_ID: OnceLock<u32> = OnceLock::new();
    *RUNTIME_PROCESS_ID.get_or_init(std::process::id) != std::process::id()
}

pub fn check_not_forked() -> PyResult<()> {
    if is_forked() {
        return Err(PyRuntimeError::new_err(
            "the parent process connected before fork(); connect only after forking, or use the spawn start method",
        ));
    }
    Ok(())
}

/// A value that shares locks with the runtime's threads. A forked child neither uses nor drops it.
pub struct ProcessBound<T>(Option<T>);

impl<T> ProcessBound<T> {
    pub fn new(value: T) -> Self {
        Self(Some(value))
    }

    pub fn get(&self) -> PyResult<&T> {
        check_not_forked()?;
        Ok(self.0.as_ref().expect("only drop takes the value"))
    }
}

impl<T> Drop for ProcessBound<T> {
    fn drop(&mut self) {
        if is_forked() {
            std::mem::forget(self.0.take());
        }
    }
}
