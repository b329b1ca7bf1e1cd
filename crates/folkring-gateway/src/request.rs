//! What the gateway's front end submits, and what it receives.

use folkring_book::{
    CompactString, MemberFill, MemberId, Offer, OfferId, Receipt, RequestId, Revision, Subject, WriteResult,
};
use folkring_wire::admin::AdminCommand;
use folkring_wire::batch::CommittedBatch;
use folkring_wire::query::{Scan, ScanCursor, ScanItems};
use folkring_wire::status::ClusterStatus;
use folkring_wire::task::OfferSummary;
use folkring_wire::version::Since;
use thiserror::Error;

/// A read without a revision is linearizable.
#[derive(Clone, Debug, PartialEq)]
pub enum ReadRequest {
    Revision,
    /// Completes when the gateway's map has every acknowledged revocation. It gives a `Revision` that may be old.
    Revocations,
    Offers {
        offer_ids: Vec<OfferId>,
        revision: Option<Revision>,
    },
    /// Like `Offers`, and answered with that variant, but every offer has empty `wants`.
    OffersWithoutWants {
        offer_ids: Vec<OfferId>,
        revision: Option<Revision>,
    },
    /// One page, gathered from as many shards as it takes.
    Scan {
        scan: Scan,
        revision: Option<Revision>,
    },
    /// Acknowledged loops, and on request owners' fills, in revision order.
    Receipts {
        after_revision: Revision,
        limit: u32,
        includes_owner_fills: bool,
    },
    /// The receipts of these revisions, which ascend. It is answered with `Receipts`, in any order.
    ReceiptsAt(Vec<Revision>),
    Proposal {
        subject: Subject,
        proposal_id: RequestId,
    },
    /// It does not wait for revocations.
    Key {
        member_id: MemberId,
        offer_key: CompactString,
    },
    /// Batches that the front end no longer holds. The first can also contain earlier transactions.
    Log {
        after_revision: Revision,
    },
    /// Like `Log`, and answered with that variant; see [`folkring_wire::stream::FetchRequest::WithControls`].
    LogWithControls(Since<2>, Revision),
    ClusterStatus,
    Admin(AdminCommand),
    /// Completes when the member has no open offer, or is no longer suspended.
    CancelSuspendedOffers(Since<2>, MemberId),
}

/// Each variant answers the [`ReadRequest`] of the same name.
#[derive(Clone, Debug, PartialEq)]
pub enum ReadResponse {
    Revision(Revision),
    /// In request order, without the ids that do not exist at `revision`.
    Offers {
        revision: Revision,
        offers: Vec<Offer>,
    },
    /// `next_cursor` is `None` at the end of the scan. A page with a cursor can be short.
    Scan {
        revision: Revision,
        items: ScanItems,
        next_cursor: Option<ScanCursor>,
    },
    /// Complete up to `last_revision`, which is the next request's `after_revision`.
    Receipts {
        receipts: Vec<Receipt>,
        owner_fills: Vec<MemberFill>,
        last_revision: Revision,
    },
    /// `None` if nothing has committed under the id.
    Proposal(Option<Box<WriteResult>>),
    /// `offer` is `None` if the key is absent at `revision`.
    Key {
        revision: Revision,
        offer: Option<OfferSummary>,
    },
    /// Empty if nothing has committed after the revision.
    Log(Vec<CommittedBatch>),
    ClusterStatus(Box<ClusterStatus>),
    Admin {
        map_version: u64,
    },
    CancelSuspendedOffers {
        /// The member has open offers, because a resume came first.
        was_resumed: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum ReadError {
    #[error("revision {revision} is no longer retained; the oldest revision is {oldest_revision}")]
    RevisionExpired { revision: Revision, oldest_revision: Revision },
    #[error(
        "revision {revision} precedes a restore of the cluster to revision {restored_revision}, which has undone all later \
         changes and fills of that time; discard what you have read after revision {restored_revision}, then follow receipts and \
         fills from that revision, or download a new snapshot of the book"
    )]
    Restored { revision: Revision, restored_revision: Revision, next_position: Revision },
    #[error("revision {revision} is beyond the commit revision {commit_revision}")]
    FutureRevision { revision: Revision, commit_revision: Revision },
    #[error("too many reads are pending; retry after a delay")]
    Overloaded,
    #[error("a required part of the cluster is unavailable; retry")]
    Unavailable,
    #[error("{0}")]
    InvalidCommand(String),
    #[error("the read needs archived history, and the archive is unavailable: {0}")]
    ArchiveUnavailable(String),
    #[error("fill_retention_ms has expired more fills during this listing; repeat it without page_token")]
    FillsExpired { fill_horizon: folkring_book::UnixMillis, time_floors: folkring_wire::map::TimeFloors },
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BatchSummary {
    pub loop_count: u64,
    pub change_count: u64,
    /// The transactions before an empty batch that the gateway has not received, because nobody reads its feed.
    pub skipped_count: u64,
}

/// Every submission gets exactly one result, which repeats the caller's `ticket`, a value below 2^63.
#[derive(Debug)]
pub enum GatewayOutput {
    Write {
        ticket: u64,
        result: WriteResult,
        /// From the write's admission to this output.
        stage_times: folkring_wire::StageTimes,
    },
    Read {
        ticket: u64,
        result: Result<ReadResponse, ReadError>,
    },
    /// The next committed batch. Its `previous` position differs from the last batch's position only after
    /// `FeedStarted`.
    Batch(CommittedBatch, BatchSummary),
    /// Batches continue after this revision. Earlier ones are available through [`ReadRequest::Log`].
    FeedStarted(Revision),
}
