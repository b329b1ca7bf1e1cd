//! Conversions between the schema and the book's types lose nothing, and malformed columns are errors.

use folkring_api::columns::{Decoder, Encoder, decode_changes, decode_offers};
use folkring_api::stream_codec::{
    append_operation, append_tagged_result, append_tagged_write, decode_plain_proposal,
};
use folkring_api::{decode_write, encode_compact_result, encode_write, v1};
use folkring_book::*;
use proptest::collection::vec;
use proptest::prelude::*;
use prost::Message;
use serde_json::json;

prop_compose! {
    fn generate_offer()(
        numbers in any::<[u64; 7]>(),
        give_good in any::<u32>(),
        wants in vec(any::<(u32, u64, u64)>(), 1..4),
        expires_at in proptest::option::of(1..1u64 << 44),
        client_reference in "|.{1,16}",
        offer_key in "|.{1,16}",
        status in proptest::sample::select(&OfferStatus::ALL),
    ) -> Offer {
        let [offer_id, version, member_id, quantity, filled_quantity, lot_size, minimum_fill] = numbers;
        let create_want = |(good, limit_give, limit_receive)| Want { good: Good(good), limit_give, limit_receive };
        Offer {
            offer_key: offer_key.into(),
            offer_id: OfferId(offer_id),
            version: Revision(version),
            member_id: MemberId(member_id),
            give_good: Good(give_good),
            wants: wants.into_iter().map(create_want).collect(),
            client_reference: client_reference.into(),
            quantity, filled_quantity, lot_size, minimum_fill, expires_at, status,
        }
    }
}

fn create_change((offer, has_terms): (Offer, bool)) -> OfferChange {
    let Offer { offer_id, version, filled_quantity, status, .. } = offer;
    if has_terms {
        OfferChange::Whole(offer)
    } else {
        OfferChange::Progress { offer_id, version, filled_quantity, status }
    }
}

fn create_operations(offer: Offer) -> [Operation; 7] {
    let Offer {
        offer_id, version, member_id, give_good, quantity, lot_size, minimum_fill, expires_at, ..
    } = offer;
    let state = StateEdit {
        expected_version: Some(version),
        quantity: Some(quantity),
        lot_size: Some(lot_size),
        minimum_fill: Some(minimum_fill),
        expires_at: Some(expires_at),
    };
    let Offer { wants, client_reference, .. } = offer;
    let legs = vec![Leg { offer_id, version, quantity, want_index: give_good.0 }; 3];
    [
        Operation::Edit {
            member_id,
            offer_id,
            edit: Edit { state, wants: Some(wants.clone()), client_reference: Some("".into()) },
        },
        Operation::Edit { member_id, offer_id, edit: Edit::default() },
        Operation::Post(OfferTerms {
            member_id,
            give_good,
            quantity,
            wants,
            lot_size,
            minimum_fill,
            expires_at,
            client_reference,
        }),
        Operation::Fill { member_id, offer_id, quantity },
        Operation::Cancel { member_id, offer_id },
        Operation::CancelAll { member_id },
        Operation::Propose(Proposal { legs, version_check: VersionCheck::SameTerms, dry_run: true }),
    ]
}

fn create_results(offer: Offer, request_id: &str) -> [WriteResult; 6] {
    let Offer { offer_id, version, member_id, give_good, quantity, filled_quantity, .. } = offer;
    let create_fill = |index: u64| Fill {
        offer_id,
        version,
        member_id: MemberId(member_id.0 >> (20 * index)),
        give_good,
        give_quantity: quantity,
        receive_good: Good(index as u32),
        receive_quantity: filled_quantity,
    };
    let receipt = Receipt {
        proposal_id: request_id.into(),
        solver: offer.client_reference.clone(),
        revision: version,
        committed_at: offer.expires_at.unwrap_or(0),
        fills: (0..4).map(create_fill).collect(),
    };
    let reject = |cause| Rejection { current: Some((version, quantity % 2)), ..Rejection::new(cause) };
    [
        WriteResult::Rejected(reject(RejectionCause::StaleVersion { version })),
        WriteResult::Rejected(reject(RejectionCause::StaleVersion { version }).with_leg(0)),
        WriteResult::Rejected(reject(RejectionCause::OfferClosed { status: offer.status }).with_leg(7)),
        WriteResult::Refused(Refusal::Unavailable),
        WriteResult::Committed(Commit { revision: version, effect: Effect::Receipt(receipt) }),
        WriteResult::Committed(Commit { revision: version, effect: Effect::Offer(offer) }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn round_trips_frames_with_reused_buffers(frames in vec(vec((generate_offer(), any::<bool>()), 0..8), 3)) {
        let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
        for frame in frames {
            let expected: Vec<_> = frame.into_iter().map(create_change).collect();
            expected.iter().for_each(|change| encoder.push_change(change));
            let mut decoded = Vec::new();
            decoder.visit_changes(&encoder.take_columns().0, |change| decoded.push(change)).unwrap();
            prop_assert_eq!(decoded, expected);
        }
    }

    #[test]
    fn stream_codec_writes_the_bytes_of_the_generated_code(
        offer in generate_offer(),
        request_id in ".{0,128}",
        tag in prop_oneof![Just(0), any::<u64>()],
        want_count in prop_oneof![Just(1), Just(1024)],
    ) {
        for operation in create_operations(offer.clone()) {
            let (operation, mut field, mut encoded) =
                (encode_write(&request_id.as_str().into(), &operation), Vec::new(), Vec::new());
            append_operation(&mut field, &operation);
            append_tagged_write(&mut encoded, tag, &field);
            let writes = vec![v1::TaggedWrite { tag, operation: Some(operation) }];
            prop_assert_eq!(encoded, v1::WriteBatch { writes, send_time_us: None }.encode_to_vec());
        }
        let offer = Offer { wants: vec![offer.wants[0]; want_count].into(), ..offer };
        for result in create_results(offer, &request_id) {
            let stage_times = vec![v1::StageTime { stage: "tick".into(), duration_us: 5 }; tag as usize % 3];
            let mut encoded = Vec::new();
            append_tagged_result(&mut encoded, tag, &result, &stage_times);
            let results = vec![v1::TaggedResult { tag, result: Some(encode_compact_result(&result)), stage_times }];
            prop_assert_eq!(encoded, v1::WriteResultBatch { results, ..Default::default() }.encode_to_vec());
        }
    }

    #[test]
    fn plain_proposal_decodes_like_the_generated_code_after_any_change_of_one_byte(
        offer in generate_offer(),
        request_id in ".{1,16}",
        byte in any::<u8>(),
    ) {
        let [.., proposal] = create_operations(offer);
        let operation = Some(encode_write(&request_id.as_str().into(), &proposal));
        let original = v1::TaggedWrite { tag: 300, operation }.encode_to_vec();
        prop_assert_eq!(decode_plain_proposal(&original, &mut Vec::new()).unwrap().1, proposal);
        for index in 0..=original.len() {
            let (start, end) = original.split_at(index);
            let replaced = [start, &[byte], end.get(1..).unwrap_or_default()].concat();
            for input in [replaced, start.to_vec(), [start, &[byte], end].concat(), [&original, end].concat()] {
                if let Some(decoded) = decode_plain_proposal(&input, &mut Vec::new()) {
                    let expected = v1::TaggedWrite::decode(&input[..]).unwrap().operation.unwrap();
                    prop_assert_eq!(decoded, decode_write(expected).unwrap());
                }
            }
        }
    }

    #[test]
    fn round_trips_offers_and_operations(offer in generate_offer(), request_id in ".{1,16}") {
        prop_assert_eq!(&Offer::try_from(v1::Offer::from(&offer)).unwrap(), &offer);
        let request_id = RequestId::from(request_id.as_str());
        for operation in create_operations(offer) {
            let decoded = decode_write(encode_write(&request_id, &operation)).unwrap();
            prop_assert_eq!(decoded, (request_id.clone(), operation));
        }
    }
}

#[test]
fn public_prefix_omits_client_references_and_keys() {
    let mut encoder = Encoder::default();
    encoder.push_offer(&Offer {
        client_reference: "order-1".into(),
        offer_key: "key".into(),
        ..Offer::default()
    });
    let (columns, public_length) = encoder.take_columns();
    assert_eq!(decode_offers(&columns[..public_length]).unwrap(), [Offer::default()]);
}

#[test]
fn rejects_columns_of_unequal_length() {
    let columns = v1::OfferColumns { flags: vec![1], ..Default::default() };
    let error = decode_changes(&columns.encode_to_vec()).unwrap_err();
    assert_eq!(error.0, "column offer_id_deltas has 0 entries, expected 1");
}

#[test]
fn encodes_rejection_with_leg_zero_and_current_state() {
    let rejection = Rejection::new(RejectionCause::StaleVersion { version: Revision(3) }).with_leg(0);
    let result = WriteResult::Rejected(Rejection { current: Some((Revision(9), 0)), ..rejection });
    let expected = json!({
        "outcome": "REJECTED", "reason": "STALE_VERSION", "message": "", "revision": "0",
        "leg_index": 0, "current_version": "9", "remaining_quantity": "0",
    });
    assert_eq!(serde_json::to_value(encode_compact_result(&result)).unwrap(), expected);
    assert!(v1::WriteResult::from(&result).message.starts_with("legs[0]: version 3"));
}

#[test]
fn only_a_compact_overload_refusal_lacks_its_message() {
    let result = WriteResult::Refused(folkring_book::Refusal::Overloaded);
    assert_eq!(encode_compact_result(&result).message, "");
    assert!(v1::WriteResult::from(&result).message.contains("retry with the same id"));
}
