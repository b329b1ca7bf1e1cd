use folkring_book::{OfferStatus, RejectionCause, Slot, StateEdit, VersionCheck};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::batch::tests::{draw_number, draw_optional_number, draw_request};

fn draw_revision(random: &mut ChaCha8Rng) -> Revision {
    Revision(draw_number(random) >> 12)
}

fn draw_offer(random: &mut ChaCha8Rng, slot: Slot) -> CandidateOffer {
    let mut revisions = [(); 4].map(|()| draw_revision(random));
    revisions.sort_unstable();
    for index in 1..4 {
        revisions[index] = revisions[index - random.random_range(0..2)];
    }
    let [post_revision, terms_version, version, validated_at] = revisions;
    let [quantity, filled_quantity, lot_size, minimum_fill, spent_quantity] =
        [(); 5].map(|()| draw_optional_number(random).unwrap_or(0));
    let (expires_at, status) = (draw_optional_number(random), OfferStatus::ALL[random.random_range(0..4)]);
    let spend = StateOperation::Spend {
        version: draw_optional_number(random).map_or(version, Revision),
        version_check: [VersionCheck::Exact, VersionCheck::SameTerms][random.random_range(0..2)],
        quantity: spent_quantity,
    };
    let operations = [
        StateOperation::Post,
        StateOperation::Edit(StateEdit { quantity: draw_optional_number(random), ..StateEdit::default() }),
        StateOperation::OwnerFill { quantity: spent_quantity },
        StateOperation::Cancel,
        StateOperation::Expire,
    ];
    CandidateOffer {
        offer_id: OfferId::new(post_revision, slot),
        validated_at,
        state: OfferState {
            version,
            terms_version,
            quantity,
            filled_quantity,
            lot_size,
            minimum_fill,
            expires_at,
            status,
        },
        operation: operations.get(random.random_range(0..8)).copied().unwrap_or(spend),
    }
}

fn draw_candidate(random: &mut ChaCha8Rng) -> (CandidateHeader<'static>, Vec<CandidateOffer>) {
    let [identity, wants] = [&[1; 300], &[2; 300]].map(|bytes| &bytes[..draw_number(random) as usize % 300]);
    let ([replaces_identity, replaces_wants], request) = (random.random(), draw_request(random));
    let rejection = Box::new(Rejection::new(RejectionCause::OfferNotFound));
    let (kind, offer_count) = match random.random_range(0..8) {
        0 => (CandidateKind::Post { identity, wants }, None),
        1 => (CandidateKind::Edit { identity, wants, replaces_identity, replaces_wants }, None),
        2 => (CandidateKind::OwnerFill, None),
        3 => (CandidateKind::Cancel { min_close_time: draw_number(random) }, None),
        4 => (CandidateKind::CloseOffers, Some(draw_number(random) as u32 % 200)),
        5 => (CandidateKind::Loop { body: wants }, Some(random.random_range(3..9))),
        6 => {
            let (key_fingerprint, terms) = (random.random(), EncodedTerms { identity, wants });
            let (has_other_identity, has_other_wants) = (replaces_identity, replaces_wants);
            (CandidateKind::Put { key_fingerprint, terms, has_other_identity, has_other_wants }, None)
        }
        _ => (CandidateKind::Reject { rejection, is_permanent: random.random() }, Some(0)),
    };
    let offers = (0..offer_count.unwrap_or(1)).map(|_| {
        let slot = offer_count.map_or(request.slot, |_| Slot::from_hash(random.random()));
        draw_offer(random, slot)
    });
    let offers: Vec<_> = offers.collect();
    let request =
        (offer_count.is_none() || random.random_bool(0.7)).then(|| (request, draw_revision(random)));
    let member_key = random.random_bool(0.1).then(|| random.random());
    (CandidateHeader { request, member_key, offer_count: offers.len() as u32, kind }, offers)
}

#[test]
fn candidates_round_trip_with_their_oldest_validation() {
    let mut writer = CandidateWriter::default();
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let candidates: Vec<_> = (0..seed % 40).map(|_| draw_candidate(random)).collect();
        for (header, offers) in candidates.clone() {
            header.member_key.inspect(|&key| writer.append_member_key(key));
            writer.append_candidate(header.request, header.kind, offers);
        }
        let bytes = writer.take_bytes();
        let mut reader = CandidateReader::new(&bytes);
        for (mut header, mut offers) in candidates {
            if let (CandidateKind::Post { .. }, Some((request, validated_at))) =
                (&header.kind, header.request)
            {
                (offers[0].offer_id, offers[0].validated_at) =
                    (OfferId::new(Revision(0), request.slot), validated_at);
            }
            let validations = offers.iter().map(|offer| offer.validated_at).chain(header.request.unzip().1);
            let oldest = validations.min().unwrap_or_default();
            header.request.iter_mut().for_each(|(_, validated_at)| *validated_at = oldest);
            offers.iter_mut().for_each(|offer| offer.validated_at = oldest.max(offer.state.version));

            let mut decoded_offers = Vec::new();
            assert_eq!(
                reader.take_candidate(|offer| decoded_offers.push(offer)),
                Some(header),
                "seed {seed}"
            );
            assert_eq!(decoded_offers, offers, "seed {seed}");
        }
        assert_eq!(reader.take_candidate(drop), None);
    }
}
