//! Keeps from the leader a proposal that an earlier candidate of this proxy has almost certainly defeated.
//!
//! Solvers find the same loop within milliseconds of each other, sooner than the cache learns of the winner. At scale 10
//! such losers are nearly a third of the leader's bytes. An `EXACT` proposal that names the same versions of the same offers
//! as a candidate in flight is stale if that one commits, and also if that one is stale. So it waits for that verdict and
//! is then validated again. It waits only once, and the second validation decides it like any other.

use folkring_book::{MemberId, Operation, Proposal, VersionCheck};
use folkring_wire::task::Task;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::controls::OfferTally;
use crate::request::{Request, RequestState};

/// The loops and the counted posts of one batch of candidates, and the requests that wait for its verdicts.
#[derive(Default)]
pub(crate) struct Rivals {
    pub(crate) loop_hashes: FxHashSet<u64>,
    pub(crate) offer_tallies: FxHashMap<MemberId, OfferTally>,
    pub(crate) requests: Vec<Request>,
}

impl RequestState {
    /// Is independent of the leg with which a solver starts. A collision only delays a request.
    pub(crate) fn compute_loop_hash(&self) -> Option<u64> {
        let Task::Write(write) = &self.task else { return None };
        let Operation::Propose(Proposal { legs, version_check: VersionCheck::Exact, .. }) =
            &write.request.operation
        else {
            return None;
        };
        let hashes = legs
            .iter()
            .map(|leg| xxhash_rust::xxh3::xxh3_64_with_seed(&leg.offer_id.0.to_le_bytes(), leg.version.0));
        Some(hashes.fold(0, u64::wrapping_add))
    }
}
