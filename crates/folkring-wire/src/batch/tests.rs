use folkring_book::{OfferIdentity, RejectionCause, SLOT_COUNT, Want};
use folkring_compact::Encoder;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::codec::encode_value;
use crate::map::SlotSet;

/// Draws from every bit length, with 0 and the largest value of a length being frequent.
pub(crate) fn draw_number(random: &mut ChaCha8Rng) -> u64 {
    [0, u64::MAX, random.random(), random.random()][random.random_range(0..4)] >> random.random_range(0..64)
}

pub(crate) fn draw_optional_number(random: &mut ChaCha8Rng) -> Option<u64> {
    random.random_bool(0.5).then(|| draw_number(random))
}

pub(crate) fn draw_request(random: &mut ChaCha8Rng) -> LoggedRequest {
    LoggedRequest {
        slot: Slot::from_hash(draw_number(random)),
        fingerprint: draw_number(random) as u32,
        key_suffix: draw_optional_number(random).map(|high| (random.random(), high)),
        time_s: draw_optional_number(random),
        body_hash: draw_optional_number(random),
    }
}

/// An encoded identity and encoded wants. Their lengths cover both forms of a record's length.
fn draw_terms(random: &mut ChaCha8Rng) -> [Vec<u8>; 2] {
    let (number, client_reference) = (draw_number(random), "r".repeat(random.random_range(0..3) * 32).into());
    let identity = OfferIdentity {
        member_id: MemberId(number),
        give_good: Good(300),
        client_reference,
        ..Default::default()
    };
    let want = Want { good: Good(number as u32), limit_give: number, limit_receive: 7 };
    [encode_value(&identity), encode_value(&vec![want; random.random_range(1..30)])]
}

fn draw_change(random: &mut ChaCha8Rng, offer_id: OfferId, is_fill: bool) -> Change {
    let mut quantities = [(); 3].map(|()| draw_number(random));
    quantities.sort_unstable();
    let status = OfferStatus::ALL[random.random_range(0..4)];
    Change {
        offer_id,
        previous_version: draw_optional_number(random).map_or(offer_id.post_revision(), Revision),
        quantity: quantities[if status == OfferStatus::Filled { 1 } else { 2 }],
        filled_quantity: quantities[1],
        fill_quantity: if is_fill { quantities[0] } else { 0 },
        status,
    }
}

fn draw_transaction<'a>(
    random: &mut ChaCha8Rng,
    revision: Revision,
    [identity, wants]: &'a [Vec<u8>; 2],
) -> Transaction<'a> {
    let request = draw_request(random);
    let draw_offer_id = |random: &mut ChaCha8Rng| {
        let slot = draw_optional_number(random).map_or(request.slot, Slot::from_hash);
        OfferId::new(Revision(revision.0 - 1 - draw_number(random) % revision.0), slot)
    };
    let [lot_size, minimum_fill] = [(); 2].map(|()| draw_optional_number(random).unwrap_or(0));
    let terms =
        LoggedTerms { lot_size, minimum_fill, expires_at: draw_optional_number(random), identity, wants };
    let offer_ids: Vec<_> = (0..200).map(|_| draw_offer_id(random)).collect();
    let posted_id = OfferId::new(revision, request.slot);
    let (detail, offer_ids) = match random.random_range(0..7) {
        0 => (Detail::Terms(terms), std::slice::from_ref(&posted_id)),
        1 => (Detail::Terms(terms), &offer_ids[..1]),
        2 => (Detail::OwnerFill, &offer_ids[..1]),
        3 => (
            Detail::Cancel { offer_id: offer_ids[0], is_reopenable: false, is_late: false },
            &offer_ids[..random.random_range(0..2)],
        ),
        4 => (Detail::CloseOffers, &offer_ids[..draw_number(random) as usize % 200]),
        5 => (Detail::Loop { body: wants }, &offer_ids[..random.random_range(3..=MAX_LEG_COUNT)]),
        _ => (Detail::Rejection(Rejection::new(RejectionCause::OfferNotFound).into()), &offer_ids[..0]),
    };
    let is_fill = matches!(detail, Detail::OwnerFill | Detail::Loop { .. });
    let changes = offer_ids.iter().map(|&offer_id| match draw_change(random, offer_id, is_fill) {
        change if offer_id == posted_id => Change { previous_version: Revision(0), ..change },
        change => change,
    });
    Transaction {
        revision,
        changes: changes.collect(),
        request: random.random_bool(0.9).then_some(request),
        detail,
    }
}

fn build_batch(transactions: &[Transaction], time_s: u64) -> CommittedBatch {
    let mut writer = TransactionWriter::default();
    transactions.iter().for_each(|transaction| writer.append_transaction(transaction, time_s));
    let revision = transactions.last().map_or(Revision(0), |last| last.revision);
    let position = Position { revision, ..Position::default() };
    CommittedBatch {
        previous: position,
        position,
        log_time: 0,
        control: None,
        transactions: writer.into_bytes(),
    }
}

fn visit_random_batches(mut visit: impl FnMut(&mut ChaCha8Rng, &CommittedBatch, &[Transaction])) {
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let terms: Vec<_> = (0..seed % 40).map(|_| draw_terms(random)).collect();
        let mut revision = Revision(draw_number(random) >> 13);
        let transactions = terms.iter().map(|terms| {
            revision.0 += 1 + (draw_number(random) >> 30);
            draw_transaction(random, revision, terms)
        });
        let transactions: Vec<_> = transactions.collect();
        let batch = build_batch(&transactions, draw_number(random));
        visit(random, &batch, &transactions);
    }
}

#[test]
fn transactions_round_trip_in_a_batch_and_alone() {
    visit_random_batches(|_, batch, expected| {
        assert_eq!(batch.decode_transactions().collect::<Vec<_>>(), expected);
        let mut visited = Vec::new();
        batch.visit_transactions(|transaction| visited.push(transaction.clone()));
        assert_eq!(visited, expected);

        let mut reader = TransactionReader::new(&batch.transactions);
        for expected in expected {
            let mut stored = Vec::new();
            reader.take_record().unwrap().0.append_as_sequence(&mut stored);
            stored.extend(b"suffix");
            assert_eq!(decode_value::<Revision>(&stored), expected.revision);
            let rest = &mut &stored[..];
            assert_eq!((&take_transaction(rest), *rest), (expected, &b"suffix"[..]));
        }
    });
}

#[derive(Debug, Default, PartialEq)]
struct VisitedFields<'a> {
    request: Option<(LoggedRequest, bool)>,
    changes: Vec<(Revision, Change, Option<LoggedTerms<'a>>)>,
}

impl<'a> ChangeVisitor<'a> for VisitedFields<'a> {
    fn visit_request(&mut self, request: &LoggedRequest, is_loop: bool) {
        self.request = Some((*request, is_loop));
    }

    fn visit_post(
        &mut self,
        revision: Revision,
        change: &Change,
        terms: &LoggedTerms<'a>,
        encoded_terms: &'a [u8],
    ) {
        assert_eq!(
            (change.offer_id.post_revision(), encoded_terms),
            (revision, &[terms.identity, terms.wants].concat()[..])
        );
        self.changes.push((revision, *change, Some(*terms)));
    }

    fn visit_edit(
        &mut self,
        revision: Revision,
        change: &Change,
        terms: &LoggedTerms<'a>,
        encoded_terms: &'a [u8],
    ) {
        assert_ne!(change.offer_id.post_revision(), revision);
        assert_eq!(encoded_terms, [terms.identity, terms.wants].concat());
        self.changes.push((revision, *change, Some(*terms)));
    }

    fn visit_progress(&mut self, revision: Revision, change: &Change) {
        self.changes.push((revision, *change, None));
    }
}

#[test]
fn visitor_receives_the_requests_changes_and_terms() {
    visit_random_batches(|_, batch, transactions| {
        let mut reader = TransactionReader::new(&batch.transactions);
        for Transaction { revision, request, changes, detail } in transactions {
            let terms = if let Detail::Terms(terms) = detail { Some(*terms) } else { None };
            let expected = VisitedFields {
                request: request.map(|request| (request, matches!(detail, Detail::Loop { .. }))),
                changes: changes.iter().map(|change| (*revision, *change, terms)).collect(),
            };
            let (mut visited, lacks_request) =
                (VisitedFields::default(), request.is_none() && *detail != Detail::CloseOffers);
            assert_eq!(reader.visit_changes(&mut visited), Some((*revision, lacks_request)));
            assert_eq!(visited, expected);
        }
        assert_eq!(reader.visit_changes(&mut VisitedFields::default()), None);
    });
}

#[test]
fn repeated_slicing_keeps_exactly_the_transactions_that_touch_the_slots() {
    visit_random_batches(|random, batch, transactions| {
        let (mut batch, mut expected) = (batch.clone(), transactions.to_vec());
        for share in [1.0, 0.5, 0.2, 0.0] {
            let mut slots = SlotSet::default();
            (0..SLOT_COUNT as u16)
                .filter(|_| random.random_bool(share))
                .for_each(|slot| slots.insert(Slot(slot)));
            expected.retain(|transaction| transaction.list_slots().any(|slot| slots.contains(slot)));
            batch = slice_batch(&batch, &slots);
            assert_eq!(batch.decode_transactions().collect::<Vec<_>>(), expected);
            assert_eq!(batch.transactions.is_empty(), expected.is_empty());
        }
    });
}

#[test]
fn feed_columns_equal_those_of_the_offer_changes() {
    visit_random_batches(|_, _, transactions| {
        let encoder = &mut Encoder::default();
        transactions
            .iter()
            .flat_map(Transaction::list_offer_changes)
            .for_each(|change| encoder.push_change(&change));
        let expected = encoder.take_block();
        transactions.iter().for_each(|transaction| transaction.encode_changes(encoder));
        assert_eq!(encoder.take_block(), expected);
    });
}

#[test]
fn feed_blocks_of_parts_merge_to_the_changes_of_their_entry() {
    let mut max_block_count = 0;
    for seed in 0..100 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let terms = Vec::from_iter((0..[0, 1, 40, 4_000][seed as usize % 4]).map(|_| draw_terms(random)));
        let transactions = Vec::from_iter(
            (128..).zip(&terms).map(|(revision, terms)| draw_transaction(random, Revision(revision), terms)),
        );
        let mut parts = [const { Vec::new() }; 3];
        for body in transactions.chunks(1 + transactions.len() / random.random_range(1..8)) {
            parts[random.random_range(0..3)].extend_from_slice(body);
        }
        let mut parts = parts.map(|part| build_batch(&part, 0));
        assert!(!parts.iter().any(CommittedBatch::has_feed_blocks));
        // The last part arrives as transactions.
        parts[..2].iter_mut().for_each(|part| *part = Projection::Frames.project_batch(part));
        let merged = CommittedBatch { transactions: merge_feed_blocks(&parts), ..parts[0].clone() };
        assert_eq!(merged.has_feed_blocks(), !transactions.is_empty());
        assert!(!crate::order::Order::is_order(&merged.transactions));

        let (blocks, mut rest) = (merged.list_feed_blocks(), &transactions[..]);
        for block in &blocks {
            let mut expected = FeedBlockBuilder::default();
            let count = rest.partition_point(|transaction| transaction.revision <= block.last_revision);
            let block_transactions = rest.split_off(..count).unwrap();
            for transaction in block_transactions {
                assert!(expected.encoder.count_rows() < MAX_FRAME_ROW_COUNT);
                expected.push_transaction(transaction);
            }
            assert_eq!(Some(block), expected.take_block().as_ref());
        }
        assert!(rest.is_empty());
        max_block_count = max_block_count.max(blocks.len());
    }
    assert!(max_block_count > 5);
}

#[test]
fn projections_keep_changes_terms_and_the_required_fingerprints() {
    use super::Projection::{ForGateways, ForProxies};
    let (mut omitted_body_count, mut omitted_request_count) = (0, 0);
    visit_random_batches(|_, batch, transactions| {
        assert_eq!(
            ForGateways.project_batch(&ForProxies.project_batch(batch)),
            ForGateways.project_batch(batch)
        );
        for projection in [ForGateways, ForProxies] {
            let projected = projection.project_batch(batch);
            assert_eq!(projected.decode_transactions().count(), transactions.len());
            let mut loop_count = 0;
            for (actual, expected) in projected.decode_transactions().zip(transactions) {
                assert_eq!((actual.revision, &actual.changes), (expected.revision, &expected.changes));
                let is_loop = matches!(expected.detail, Detail::Loop { .. });
                let expected_request = expected.request.map(|request| LoggedRequest {
                    key_suffix: None,
                    body_hash: None,
                    ..request
                });
                if actual.request != expected_request {
                    assert_eq!((projection, is_loop, actual.request), (ForGateways, false, None));
                    omitted_request_count += 1;
                }
                loop_count += usize::from(is_loop);
                if is_loop && loop_count > super::projection::SAMPLED_LOOP_COUNT {
                    assert_eq!(
                        (&actual.detail, actual.build_receipt(0)),
                        (&Detail::Loop { body: &[] }, None)
                    );
                    omitted_body_count += 1;
                } else {
                    assert_eq!(actual.detail, expected.detail);
                }
            }
        }
    });
    assert!(omitted_body_count > 0 && omitted_request_count > 0);
}
