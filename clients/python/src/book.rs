//! Binds the live and the recorded replica. Rust threads apply the feed without the interpreter lock; a query copies
//! the matching offers at one revision.

use std::fs::File;
use std::os::fd::{BorrowedFd, RawFd};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

use folkring_book::{Good, OfferId, Revision};
use folkring_client::LiveBook;
use folkring_client::recording::RecordedBook;
use folkring_client::replica::{BookReplica, GoodsFilter, ReplicaOffer};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

use crate::arrays::{ColumnLayout, write_columns};
use crate::call::{Call, convert_error};
use crate::fork::ProcessBound;

#[pyclass(frozen, module = "folkring")]
pub struct BookOffer(ReplicaOffer);

#[pymethods]
impl BookOffer {
    #[getter]
    fn offer_id(&self) -> u64 {
        self.0.offer_id.0
    }

    #[getter]
    fn version(&self) -> u64 {
        self.0.version.0
    }

    #[getter]
    fn member_id(&self) -> u64 {
        self.0.member_id.0
    }

    #[getter]
    fn give_good(&self) -> u32 {
        self.0.give_good.0
    }

    #[getter]
    fn remaining_quantity(&self) -> u64 {
        self.0.remaining_quantity()
    }

    #[getter]
    fn lot_size(&self) -> u64 {
        self.0.lot_size()
    }

    #[getter]
    fn minimum_fill(&self) -> u64 {
        self.0.minimum_fill()
    }

    #[getter]
    fn expires_at(&self) -> Option<std::time::SystemTime> {
        Some(std::time::UNIX_EPOCH + std::time::Duration::from_millis(self.0.expires_at()?))
    }

    #[getter]
    fn wants<'py>(&self, python: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        static WANT_CLASS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let class = WANT_CLASS.import(python, "folkring._models", "Want")?;
        self.0
            .wants()
            .iter()
            .map(|want| class.call1((want.good.0, want.limit_give, want.limit_receive)))
            .collect()
    }

    fn __repr__(&self) -> String {
        let ReplicaOffer { offer_id, version, member_id, give_good, .. } = &self.0;
        let remaining_quantity = self.remaining_quantity();
        format!(
            "BookOffer(offer_id={offer_id}, version={version}, member_id={member_id}, \
             give_good={give_good}, remaining_quantity={remaining_quantity})"
        )
    }
}

/// A long replay returns to the interpreter this often, so that a signal can end it.
const FRAMES_PER_SIGNAL_CHECK: usize = 256;

enum Source {
    Live(ProcessBound<Arc<LiveBook>>),
    /// Uses no thread, so a forked child can continue it.
    Recorded(Box<Mutex<RecordedBook>>),
}

#[pyclass(frozen)]
pub struct Replica(Source);

fn lock_recording(book: &Mutex<RecordedBook>) -> MutexGuard<'_, RecordedBook> {
    book.lock().expect("no query panics")
}

impl Replica {
    pub fn new(book: LiveBook) -> Self {
        Self(Source::Live(ProcessBound::new(book.into())))
    }

    fn query_book<T: Send>(
        &self,
        python: Python<'_>,
        query: impl FnOnce(&BookReplica) -> T + Send,
    ) -> PyResult<T> {
        match &self.0 {
            Source::Live(book) => {
                let book = book.get()?;
                python.detach(|| book.read().map(|book| query(&book))).map_err(convert_error)
            }
            Source::Recorded(book) => Ok(python.detach(|| query(lock_recording(book).book()))),
        }
    }

    fn query_book_mut<T: Send>(
        &self,
        python: Python<'_>,
        query: impl FnOnce(&mut BookReplica) -> T + Send,
    ) -> PyResult<T> {
        match &self.0 {
            Source::Live(book) => {
                let book = book.get()?;
                python.detach(|| book.write().map(|mut book| query(&mut book))).map_err(convert_error)
            }
            Source::Recorded(book) => Ok(python.detach(|| query(lock_recording(book).book_mut()))),
        }
    }

    fn get_live_book(&self) -> PyResult<&Arc<LiveBook>> {
        let Source::Live(book) = &self.0 else {
            return Err(PyValueError::new_err("the book is a recording"));
        };
        book.get()
    }

    fn get_recording(&self) -> PyResult<&Mutex<RecordedBook>> {
        let Source::Recorded(book) = &self.0 else { return Err(PyValueError::new_err("the book is live")) };
        Ok(book)
    }
}

#[pymethods]
impl Replica {
    #[staticmethod]
    fn open_recording(python: Python<'_>, path: PathBuf) -> PyResult<Self> {
        let book = python.detach(|| RecordedBook::open(&path)).map_err(convert_error)?;
        Ok(Self(Source::Recorded(Box::new(book.into()))))
    }

    /// Applies the recorded changes up to both limits.
    fn replay_changes(&self, python: Python<'_>, max_revision: u64, max_time_ms: u64) -> PyResult<()> {
        let book = self.get_recording()?;
        let apply_frames = || {
            let mut book = lock_recording(book);
            for _ in 0..FRAMES_PER_SIGNAL_CHECK {
                if book.book().revision().0 >= max_revision
                    || book.peek_time_ms()?.is_none_or(|time_ms| time_ms > max_time_ms)
                {
                    return Ok(false);
                }
                book.apply_next_frame(Revision(max_revision))?;
            }
            Ok(true)
        };
        while python.detach(apply_frames).map_err(convert_error)? {
            python.check_signals()?;
        }
        Ok(())
    }

    /// The recorded times of the book and of its next change, if there is one.
    fn get_recorded_times_ms(&self, python: Python<'_>) -> PyResult<(u64, Option<u64>)> {
        let book = self.get_recording()?;
        let read_times = || {
            let mut book = lock_recording(book);
            Ok((book.time_ms(), book.peek_time_ms()?))
        };
        python.detach(read_times).map_err(convert_error)
    }

    /// Writes to the empty file `descriptor`, and returns the revision and the columns' layouts.
    fn write_columns(&self, python: Python<'_>, descriptor: RawFd) -> PyResult<(u64, Vec<ColumnLayout>)> {
        // SAFETY: the caller keeps the file open during this call.
        let file = File::from(unsafe { BorrowedFd::borrow_raw(descriptor) }.try_clone_to_owned()?);
        let (revision, layouts) =
            self.query_book(python, |book| (book.revision().0, write_columns(book, &file)))?;
        Ok((revision, layouts?))
    }

    fn get_revision(&self, python: Python<'_>) -> PyResult<u64> {
        self.query_book(python, |book| book.revision().0)
    }

    fn get_lag_ms(&self) -> PyResult<f64> {
        Ok(self.get_live_book()?.lag().as_secs_f64() * 1e3)
    }

    fn count_offers(&self, python: Python<'_>) -> PyResult<usize> {
        self.query_book(python, BookReplica::len)
    }

    fn get_offer(&self, python: Python<'_>, offer_id: u64) -> PyResult<Option<BookOffer>> {
        self.query_book(python, |book| book.get_offer(OfferId(offer_id)).cloned().map(BookOffer))
    }

    fn list_goods(&self, python: Python<'_>) -> PyResult<Vec<u32>> {
        self.query_book(python, |book| book.list_given_goods().map(|good| good.0).collect())
    }

    fn list_offers(
        &self,
        python: Python<'_>,
        give_good: Option<u32>,
        want_good: Option<u32>,
    ) -> PyResult<Vec<BookOffer>> {
        self.query_book(python, |book| {
            let copy_offer = |offer: &ReplicaOffer| BookOffer(offer.clone());
            match (give_good.map(Good), want_good.map(Good)) {
                (Some(give_good), Some(want_good)) => {
                    book.list_offers_exchanging(give_good, want_good).map(copy_offer).collect()
                }
                (Some(good), None) => book.list_offers_giving(good).map(copy_offer).collect(),
                (None, Some(good)) => book.list_offers_wanting(good).map(copy_offer).collect(),
                (None, None) => book.iter().map(|(_, offer)| copy_offer(offer)).collect(),
            }
        })
    }

    fn list_best_offers(
        &self,
        python: Python<'_>,
        give_good: Option<u32>,
        want_good: Option<u32>,
        limit: usize,
    ) -> PyResult<Vec<BookOffer>> {
        let filter = match (give_good.map(Good), want_good.map(Good)) {
            (Some(give_good), Some(want_good)) => GoodsFilter::Exchanging { give_good, want_good },
            (Some(good), None) => GoodsFilter::Giving(good),
            (None, Some(good)) => GoodsFilter::Wanting(good),
            (None, None) => {
                return Err(PyValueError::new_err(format!("limit {limit} needs give_good or want_good")));
            }
        };
        self.query_book_mut(python, |book| {
            book.list_best_offers(filter).take(limit).cloned().map(BookOffer).collect()
        })
    }

    fn take_changed_offers(&self, python: Python<'_>, max_count: usize) -> PyResult<Vec<BookOffer>> {
        self.query_book_mut(python, |book| {
            std::iter::from_fn(|| book.pop_changed_offer().cloned().map(BookOffer)).take(max_count).collect()
        })
    }

    /// Yields whether the revision was reached in time.
    fn wait_for_revision(&self, revision: u64, timeout_s: f64) -> PyResult<Call> {
        let book = self.get_live_book()?.clone();
        let timeout = std::time::Duration::from_micros((timeout_s * 1e6) as u64);
        Ok(Call::new(async move {
            let result = tokio::time::timeout(timeout, book.wait_for_revision(Revision(revision))).await;
            Ok(result.ok().transpose()?.is_some())
        }))
    }
}
