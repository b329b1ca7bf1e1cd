//! Binds the reference solver's search.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use folkring_book::{Leg, OfferId, Revision};
use folkring_solver::{LoopFinder, LoopOutcome, StopCondition};
use pyo3::prelude::*;

use crate::call::Call;
use crate::fork::ProcessBound;

#[pyclass(frozen)]
pub struct Finder(pub ProcessBound<Arc<LoopFinder>>);

#[pymethods]
impl Finder {
    /// Yields each leg as the tuple of its fields.
    fn find_loops(&self, max_count: NonZeroUsize, timeout_s: f64, until_idle: bool) -> PyResult<Call> {
        let finder = self.0.get()?.clone();
        let timeout = Duration::from_micros((timeout_s * 1e6) as u64);
        let stop = if until_idle { StopCondition::Idle } else { StopCondition::Never };
        Ok(Call::new(async move {
            let result = tokio::time::timeout(timeout, finder.find_loops(max_count, stop)).await;
            let encode_leg = |leg: &Leg| (leg.offer_id.0, leg.version.0, leg.quantity, leg.want_index);
            let loops = result.unwrap_or(Ok(Vec::new()))?;
            Ok(Vec::from_iter(loops.iter().map(|legs| Vec::from_iter(legs.iter().map(encode_leg)))))
        }))
    }

    fn release_loop(
        &self,
        offer_ids: Vec<u64>,
        cleared_revision: Option<u64>,
        leg_index: Option<u32>,
        is_expiry_unconfirmed: bool,
    ) -> PyResult<()> {
        let outcome = match (cleared_revision, leg_index) {
            (Some(revision), _) => LoopOutcome::Cleared(Revision(revision)),
            (None, Some(leg_index)) if is_expiry_unconfirmed => LoopOutcome::ExpiryUnconfirmed { leg_index },
            (None, _) => LoopOutcome::NotCleared { leg_index },
        };
        self.0.get()?.release_loop(offer_ids.into_iter().map(OfferId).collect(), outcome);
        Ok(())
    }
}
