//! Binds the self-updating replica. Rust threads apply the feed without the interpreter lock; a query copies
//! the matching offers at one revision.

use std::sync::Arc;

use folkring_book::{Good, OfferId, Revision};
use folkring_client::LiveBook;
use folkring_client::replica::{BookReplica, GoodsFilter, ReplicaOffer};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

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

#[pyclass(frozen)]
pub struct Replica(pub ProcessBound<Arc<LiveBook>>);

impl Replica {
    fn query_book<T: Send>(
        &self,
        python: Python<'_>,
        query: impl FnOnce(&BookReplica) -> T + Send,
    ) -> PyResult<T> {
        let book = self.0.get()?;
        python.detach(|| book.read().map(|book| query(&book))).map_err(convert_error)
    }
}

#[pymethods]
impl Replica {
    fn get_revision(&self, python: Python<'_>) -> PyResult<u64> {
        self.query_book(python, |book| book.revision().0)
    }

    fn get_lag_ms(&self) -> PyResult<f64> {
        Ok(self.0.get()?.lag().as_secs_f64() * 1e3)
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
        let book = self.0.get()?;
        let offers = python.detach(|| book.list_best_offers(filter, limit)).map_err(convert_error)?;
        Ok(offers.into_iter().map(BookOffer).collect())
    }

    fn take_changed_offers(&self, python: Python<'_>, max_count: usize) -> PyResult<Vec<BookOffer>> {
        let book = self.0.get()?;
        let offers = python.detach(|| book.take_changed_offers(max_count)).map_err(convert_error)?;
        Ok(offers.into_iter().map(BookOffer).collect())
    }

    /// Yields whether the revision was reached in time.
    fn wait_for_revision(&self, revision: u64, timeout_s: f64) -> PyResult<Call> {
        let book = self.0.get()?.clone();
        let timeout = std::time::Duration::from_micros((timeout_s * 1e6) as u64);
        Ok(Call::new(async move {
            let result = tokio::time::timeout(timeout, book.wait_for_revision(Revision(revision))).await;
            Ok(result.ok().transpose()?.is_some())
        }))
    }
}
