//! The only native thread that calls into Python.
//!
//! A native thread that is inside Python code when the interpreter finalizes aborts the process. An `atexit`
//! hook therefore waits for the current callbacks and prevents later ones.

use std::sync::{LazyLock, Mutex, mpsc};

use pyo3::prelude::*;

static IS_STOPPED: Mutex<bool> = Mutex::new(false);

pub fn schedule_callback(callback: Py<PyAny>) {
    static SENDER: LazyLock<mpsc::Sender<Py<PyAny>>> = LazyLock::new(|| {
        let (sender, callbacks) = mpsc::channel();
        std::thread::spawn(move || run_callbacks(&callbacks));
        sender
    });
    let _ = SENDER.send(callback);
}

fn run_callbacks(callbacks: &mpsc::Receiver<Py<PyAny>>) {
    while let Ok(first) = callbacks.recv()
        && let Ok(is_stopped) = IS_STOPPED.lock()
        && !*is_stopped
    {
        Python::attach(|python| {
            for callback in std::iter::once(first).chain(callbacks.try_iter()) {
                // Fails only if the event loop has closed, and then nobody awaits the result.
                let _ = callback.call0(python);
            }
        });
    }
}

#[pyfunction]
pub fn stop_callbacks(python: Python<'_>) {
    if !crate::fork::is_forked() {
        python.detach(|| *IS_STOPPED.lock().expect("the notifier does not panic") = true);
    }
}
