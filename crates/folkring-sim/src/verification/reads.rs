//! Compares the results of scans, receipt lists and proposal lookups with the committed log.

use folkring_book::{Effect, MemberFill, MemberId, Offer, OfferStatus, RequestId, Revision, WriteResult};
use folkring_compact::Encoder;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_wire::query::{Order, ScanItems, ScanTable};

use crate::{MILLISECOND, Microseconds, Simulation, clients::CompletedRead, committed_log::CommittedLog};

impl Simulation {
    pub(super) fn verify_read(
        &self,
        CompletedRead { read_id, request, sent_at, received_at, result }: &CompletedRead,
    ) {
        let log = &self.cluster.log;
        let mut logged_receipts =
            log.transactions.iter().filter_map(|transaction| transaction.receipt.as_ref());
        match (request, result) {
            (ReadRequest::Scan { scan, .. }, Ok(ReadResponse::Scan { revision, items, .. })) => {
                verify_scan(self, *read_id, *received_at, scan.table, *revision, items);
            }
            (
                ReadRequest::Receipts { after_revision, includes_owner_fills, .. },
                Ok(ReadResponse::Receipts { receipts, owner_fills, last_revision }),
            ) => {
                let range = after_revision.next()..=*last_revision;
                let expected: Vec<_> =
                    logged_receipts.filter(|receipt| range.contains(&receipt.revision)).cloned().collect();
                assert_eq!(*receipts, expected, "the receipts of read {read_id} differ from the log");
                // A page can end early, at its limit or at the end of a file. But one that does not advance means "no more".
                let min_revision = self.find_last_acknowledged_revision(*sent_at).min(after_revision.next());
                assert!(
                    *last_revision >= min_revision,
                    "the receipts of read {read_id} end at {last_revision}, before acknowledged revision {min_revision}"
                );
                let is_loop = |revision| receipts.iter().any(|receipt| receipt.revision == revision);
                verify_fills(log, *read_id, owner_fills, |offer| {
                    *includes_owner_fills && range.contains(&offer.version) && !is_loop(offer.version)
                });
            }
            (ReadRequest::Proposal { subject, proposal_id }, Ok(ReadResponse::Proposal(Some(result)))) => {
                let WriteResult::Committed(commit) = &**result else { return };
                let receipt = logged_receipts
                    .find(|receipt| (&receipt.solver, &receipt.proposal_id) == (subject, proposal_id));
                let expected = receipt.cloned().map(Effect::Receipt);
                assert_eq!(Some(&commit.effect), expected.as_ref(), "lookup {read_id} differs from the log");
            }
            (ReadRequest::Proposal { proposal_id, .. }, Ok(ReadResponse::Proposal(None))) => {
                let was_committed = self.was_committed_before(proposal_id, *sent_at);
                assert!(!was_committed, "lookup {read_id} did not find a committed proposal");
            }
            _ => {}
        }
    }

    /// Whether the transaction of `revision` is at least `fill_retention_ms` old at `time`.
    pub(super) fn is_transaction_expired(&self, revision: Revision, time: Microseconds) -> bool {
        let retention_ms = self.cluster.config.settings.fill_retention_ms;
        retention_ms > 0
            && (self.cluster.log.find_transaction(revision))
                .is_some_and(|logged| logged.observed_at + retention_ms * MILLISECOND <= time)
    }

    pub(super) fn find_last_acknowledged_revision(&self, time: Microseconds) -> Revision {
        let attempts = self.clients.requests.iter().flat_map(|state| &state.attempts);
        let revisions = attempts.filter_map(|attempt| match &attempt.result {
            Some((WriteResult::Committed(commit), received_at)) if *received_at < time => {
                Some(commit.revision)
            }
            _ => None,
        });
        revisions.max().unwrap_or_default()
    }

    fn was_committed_before(&self, proposal_id: &RequestId, time: Microseconds) -> bool {
        let states = self.clients.requests.iter().filter(|state| state.request.request_id == *proposal_id);
        let mut results = states.flat_map(|state| &state.attempts).flat_map(|attempt| &attempt.result);
        let transactions = self.cluster.log.transactions.iter().filter(|logged| logged.observed_at < time);
        results
            .any(|(result, received_at)| matches!(result, WriteResult::Committed(_)) && *received_at < time)
            || transactions
                .flat_map(|logged| &logged.receipt)
                .any(|receipt| receipt.proposal_id == *proposal_id)
    }
}

fn verify_scan(
    simulation: &Simulation,
    read_id: u64,
    received_at: Microseconds,
    table: ScanTable,
    revision: Revision,
    items: &ScanItems,
) {
    let log = &simulation.cluster.log;
    let is_selected = |member_id: MemberId| match table {
        ScanTable::MemberOffers(selection) => selection.member_id == member_id,
        ScanTable::MemberFills(selection) => selection.member_id == member_id,
        _ => true,
    };
    let selection =
        if let ScanTable::MemberOffers(selection) = table { selection } else { MemberId(0).into() };
    let offers = log
        .list_offers_at(revision)
        .filter(|offer| selection.includes_closed || offer.status == OfferStatus::Open);
    let mut expected_offers: Vec<_> = offers.filter(|offer| is_selected(offer.member_id)).cloned().collect();
    expected_offers.sort_by_key(|offer| offer.offer_id.slot());
    if selection.order == Order::NewestFirst {
        expected_offers.reverse();
    }
    match items {
        ScanItems::Offers(offers) => {
            expected_offers.retain(|offer| {
                !simulation.has_passed_retention(offer, received_at) || offers.contains(offer)
            });
            assert_eq!(*offers, expected_offers, "the offers of read {read_id} differ from the log");
        }
        ScanItems::OfferColumns(chunks) => {
            let mut remaining = expected_offers.iter();
            for chunk in chunks {
                let mut encoder = Encoder::default();
                remaining
                    .by_ref()
                    .take(chunk.offer_count as usize)
                    .for_each(|offer| encoder.push_offer(offer));
                assert_eq!(
                    chunk.columns,
                    encoder.take_block().0,
                    "a chunk of read {read_id} differs from the log"
                );
            }
            assert_eq!(remaining.next(), None, "read {read_id} lacks an offer");
        }
        ScanItems::Fills(fills) => {
            // An expired transaction is listed whole or not at all.
            let is_listed = |offer: &Offer| fills.iter().any(|entry| entry.revision == offer.version);
            verify_fills(log, read_id, fills, |offer| {
                is_selected(offer.member_id)
                    && offer.version <= revision
                    && (!simulation.is_transaction_expired(offer.version, received_at) || is_listed(offer))
            });
        }
        ScanItems::Backup(_) => {}
    }
}

/// `is_selected` receives an offer as it was after a fill.
fn verify_fills(
    log: &CommittedLog,
    read_id: u64,
    fills: &[MemberFill],
    is_selected: impl Fn(&Offer) -> bool,
) {
    for entry in fills {
        let receipt =
            log.find_transaction(entry.revision).and_then(|transaction| transaction.receipt.as_ref());
        let members =
            Vec::from_iter(receipt.iter().flat_map(|receipt| &receipt.fills).map(|fill| fill.member_id));
        let expected = (members.iter().position(|&member_id| member_id == entry.fill.member_id))
            .map(|index| [1, members.len() - 1].map(|offset| members[(index + offset) % members.len()]));
        let actual = entry.neighbours.map(|neighbours| [neighbours.give_to, neighbours.receive_from]);
        assert_eq!(actual, expected, "the neighbours of {entry:?} in read {read_id} differ from the log");
    }
    let mut actual = Vec::from_iter(
        fills.iter().map(|entry| (entry.fill.offer_id, entry.revision, entry.fill.give_quantity)),
    );
    actual.sort_unstable();
    let changes = log.offers.values().flat_map(|versions| versions.iter().zip(&versions[1..]));
    let expected: Vec<_> = changes
        .filter(|(old, new)| new.filled_quantity > old.filled_quantity && is_selected(new))
        .map(|(old, new)| (new.offer_id, new.version, new.filled_quantity - old.filled_quantity))
        .collect();
    assert_eq!(actual, expected, "the fills of read {read_id} differ from the log");
}
