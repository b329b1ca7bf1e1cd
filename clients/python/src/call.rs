//! A Rust future that Python can either block on or await, so each operation is bound once.

use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyRuntimeError;
use pyo3::prelude::*;
use tokio::runtime::Runtime;
use tokio::task::AbortHandle;

use crate::fork::check_not_forked;
use crate::notifier::schedule_callback;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().expect("the runtime's threads start"));

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pyo3::import_exception!(folkring._errors, FolkringError);

pub fn convert_error(error: folkring_client::Error) -> PyErr {
    FolkringError::new_err((error.reason.as_str_name(), error.message))
}

/// A result that is converted later, so that no runtime worker waits for the interpreter lock.
struct Output(Box<Conversion>);
type Conversion = dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send;

impl<'py> IntoPyObject<'py> for Output {
    type Target = PyAny;
    type Output = Bound<'py, PyAny>;
    type Error = PyErr;

    fn into_pyobject(self, python: Python<'py>) -> PyResult<Self::Output> {
        Ok(self.0(python)?.into_bound(python))
    }
}

#[pyclass(frozen, generic)]
pub struct Call(Arc<Mutex<Option<BoxFuture<'static, PyResult<Output>>>>>);

impl Call {
    pub fn new<T>(future: impl Future<Output = folkring_client::Result<T>> + Send + 'static) -> Self
    where
        T: for<'py> IntoPyObject<'py> + Send + 'static,
    {
        let future = future.map(|result| {
            let value = result.map_err(convert_error)?;
            Ok(Output(Box::new(|python| value.into_py_any(python))))
        });
        Self(Mutex::new(Some(future.boxed())).into())
    }

    fn take_future(&self) -> PyResult<BoxFuture<'static, PyResult<Output>>> {
        check_not_forked()?;
        self.0
            .lock()
            .ok()
            .and_then(|mut future| future.take())
            .ok_or_else(|| PyRuntimeError::new_err("the call has already run"))
    }
}

#[pymethods]
impl Call {
    fn run_blocking(&self, python: Python<'_>) -> PyResult<Output> {
        let mut future = self.take_future()?;
        loop {
            let slice = async { tokio::time::timeout(SIGNAL_CHECK_INTERVAL, &mut future).await };
            match python.detach(|| RUNTIME.block_on(slice)) {
                Ok(output) => return output,
                Err(_) => python.check_signals()?,
            }
        }
    }

    /// Runs the call in the background. After `on_done` is called, `run_blocking` returns at once.
    fn start_task(&self, on_done: Py<PyAny>) -> PyResult<Task> {
        let (future, slot) = (self.take_future()?, self.0.clone());
        let task = RUNTIME.spawn(async move {
            let output = future.await;
            *slot.lock().expect("no holder of the slot panics") = Some(std::future::ready(output).boxed());
            schedule_callback(on_done);
        });
        Ok(Task(task.abort_handle()))
    }
}

#[pyclass(frozen)]
pub struct Task(AbortHandle);

#[pymethods]
impl Task {
    fn cancel(&self) {
        self.0.abort();
    }
}
