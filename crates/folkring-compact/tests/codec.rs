//! Round trips, sizes and hostile input. `FUZZ_CASE_COUNT` lengthens the two property tests.

use folkring_book::varint::append_varints;
use folkring_book::{Good, MemberId, Offer, OfferChange, OfferId, OfferStatus, Revision, Slot, Want};
use folkring_compact::{DecodeError, Decoder, Encoder, MAX_ROW_COUNT};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn get_case_count() -> u64 {
    std::env::var("FUZZ_CASE_COUNT").map_or(400, |count| count.parse().unwrap())
}

fn encode_changes(encoder: &mut Encoder, changes: &[OfferChange]) -> (Vec<u8>, usize) {
    changes.iter().for_each(|change| encoder.push_change(change));
    encoder.take_block()
}

fn decode_block(decoder: &mut Decoder, block: &[u8]) -> Result<Vec<OfferChange>, DecodeError> {
    let mut changes = Vec::new();
    let result = decoder.visit_changes(block, |change| changes.push(change));
    assert!(result.is_ok() || changes.is_empty(), "an error must visit nothing");
    result.map(|()| changes)
}

/// Mixes frequent values, extremes and values of every bit length, in proportions that differ between seeds.
struct Generator {
    random: ChaCha8Rng,
    frequent_values: Vec<u64>,
    frequent_share: f64,
    min_shift: u32,
    want_lists: Vec<Vec<Want>>,
    version: u64,
}

impl Generator {
    fn new(seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let candidates = [0, 0, 1, u64::MAX, u64::MAX - 1, random.random(), random.random::<u64>() >> 40];
        let value_count = random.random_range(1..=candidates.len());
        Self {
            frequent_values: candidates.sample(&mut random, value_count).copied().collect(),
            frequent_share: *[0.0, 0.5, 0.95, 1.0].choose(&mut random).unwrap(),
            min_shift: random.random_range(0..64),
            want_lists: Vec::new(),
            version: random.random::<u64>() >> 20,
            random,
        }
    }

    fn draw_value(&mut self) -> u64 {
        if self.random.random_bool(self.frequent_share) {
            return *self.frequent_values.choose(&mut self.random).unwrap();
        }
        self.random.random::<u64>() >> self.random.random_range(self.min_shift.saturating_sub(8)..64)
    }

    fn draw_wants(&mut self, quantity: u64) -> Vec<Want> {
        if self.want_lists.is_empty() || self.random.random_bool(0.3) {
            let (count, gives_all) =
                (*[0, 1, 1, 2, 40].choose(&mut self.random).unwrap(), self.random.random());
            let wants = Vec::from_iter((0..count).map(|_| Want {
                good: Good(self.draw_value() as u32),
                limit_give: if gives_all { quantity } else { self.draw_value() },
                limit_receive: self.draw_value(),
            }));
            self.want_lists.push(wants);
        }
        self.want_lists.choose(&mut self.random).unwrap().clone()
    }

    fn draw_change(&mut self) -> OfferChange {
        let step = *[0, 1, 1, 1, 5, self.draw_value()].choose(&mut self.random).unwrap();
        self.version = self.version.wrapping_add(step);
        let (version, member_id) = (Revision(self.version), MemberId(self.draw_value()));
        let offer_id = match self.random.random_range(0..4) {
            0 => OfferId(self.draw_value()),
            1 => OfferId::new(version, member_id.slot()),
            _ => OfferId::new(Revision(version.0.wrapping_sub(self.draw_value())), member_id.slot()),
        };
        let (filled_quantity, status) =
            (self.draw_value(), *OfferStatus::ALL.choose(&mut self.random).unwrap());
        if self.random.random() {
            return OfferChange::Progress { offer_id, version, filled_quantity, status };
        }
        let quantity = self.draw_value();
        OfferChange::Whole(Offer {
            offer_key: "k".repeat(self.draw_value() as usize % 65).into(),
            offer_id,
            version,
            member_id,
            give_good: Good(self.draw_value() as u32),
            quantity,
            filled_quantity,
            wants: self.draw_wants(quantity).into(),
            lot_size: self.draw_value(),
            minimum_fill: self.draw_value(),
            expires_at: Some(self.draw_value()).filter(|&time| time != 0),
            client_reference: "é".repeat(self.draw_value() as usize % 33).into(),
            status,
        })
    }

    fn draw_changes(&mut self) -> Vec<OfferChange> {
        let count = self.random.random_range(0..400) >> self.random.random_range(0..8);
        (0..count).map(|_| self.draw_change()).collect()
    }
}

#[test]
fn random_entries_round_trip_with_and_without_references() {
    let (mut encoder, mut decoder) = (Encoder::default(), Decoder::default());
    for seed in 0..get_case_count() {
        let mut changes = Generator::new(seed).draw_changes();
        let (block, public_length) = encode_changes(&mut encoder, &changes);
        assert_eq!(decode_block(&mut decoder, &block).unwrap(), changes, "seed {seed}");
        for change in &mut changes {
            if let OfferChange::Whole(offer) = change {
                (offer.client_reference, offer.offer_key) = Default::default();
            }
        }
        assert_eq!(decode_block(&mut decoder, &block[..public_length]).unwrap(), changes, "seed {seed}");
        assert_eq!(
            encode_changes(&mut Encoder::default(), &changes).0,
            block[..public_length],
            "seed {seed}"
        );
    }
}

#[test]
fn damaged_blocks_give_an_error_or_bounded_output() {
    let (mut encoder, mut decoder, mut counts) = (Encoder::default(), Decoder::default(), [0; 2]);
    for seed in 0..get_case_count() {
        let mut generator = Generator::new(seed);
        let (block, _) = encode_changes(&mut encoder, &generator.draw_changes());
        let random = &mut generator.random;
        for _ in 0..if block.is_empty() { 0 } else { 100 } {
            let mut damaged = block.clone();
            for _ in 0..random.random_range(1..4) {
                // The first bytes determine the lengths of all columns.
                let index = random.random_range(0..damaged.len()) >> random.random_range(0..6);
                match random.random_range(0..8) {
                    0 => damaged.truncate(index + 1),
                    1 => damaged.insert(index, random.random()),
                    2 => damaged[index] = random.random(),
                    _ => damaged[index] ^= 1 << random.random_range(0..8),
                }
            }
            let mut entry_count = 0;
            let is_ok = decoder.visit_changes(&damaged, |_| entry_count += 1).is_ok();
            assert!(entry_count <= if is_ok { MAX_ROW_COUNT } else { 0 }, "seed {seed}");
            counts[usize::from(is_ok)] += 1;
        }
    }
    assert!(counts.iter().all(|&count| count > 100), "the counts of errors and successes are {counts:?}");
}

/// Builds a block from its entry count, constant columns and further varints.
fn build_block(entry_count: u64, constants: &[u64], suffix: &[u64]) -> Vec<u8> {
    let mut block = Vec::new();
    append_varints(&mut block, [1, entry_count]);
    append_varints(
        &mut block,
        constants.iter().flat_map(|&value| [0, value, 0]).chain(suffix.iter().copied()),
    );
    block
}

#[test]
fn hostile_blocks_are_refused_with_the_cause() {
    let (terms, lists, max_count) = (1 << 7, 1 << 7 | 1 << 11, MAX_ROW_COUNT as u64);
    let append_frame = |mut block: Vec<u8>, content: &[u8]| {
        let frame = zstd::bulk::compress(content, 1).unwrap();
        append_varints(&mut block, [frame.len() as u64]);
        [block, frame].concat()
    };
    let one_offer = [terms, 7, 1, 10, 2, 5];
    assert_eq!(decode_block(&mut Decoder::default(), &build_block(1, &one_offer, &[])).unwrap().len(), 1);
    for (block, expected) in [
        (vec![2, 0], "format is 2"),
        (build_block(u64::MAX, &[0], &[]), "entry count 18446744073709551615 exceeds"),
        (build_block(max_count, &one_offer, &[]), "row count 1048576 exceeds"),
        (build_block(2, &[lists, 7, 1, 10, 1 << 63, 2, 5], &[]), "row count"),
        (build_block(1, &[1 << 13], &[]), "column Tag: value 8192 exceeds"),
        (build_block(1, &[1 << 11, 3], &[]), "tag 2048 has bits of terms"),
        (build_block(1, &[1 << 5, 4096], &[]), "column Slot: value 4096 exceeds"),
        (build_block(1, &[terms, 7, 1 << 32], &[]), "column GiveGood: value 4294967296 exceeds"),
        (build_block(1, &[], &[1 << 60, 0]), "dictionary length"),
        (build_block(1, &[], &[0, 0, 65]), "bit width 65"),
        (build_block(9, &[], &[0, 0, 8, 0]), "code length 9 exceeds 1"),
        (build_block(1, &[], &[3, 0, 9]), "byte width 9"),
        (append_frame(build_block(1, &[], &[3, 0, 1]), &vec![0; 1 << 24]), "Zstandard frame of 1 bytes"),
        (append_frame(build_block(2, &[], &[3, 0, 1]), &[0]), "Zstandard frame has 1 bytes, expected 2"),
        (build_block(1, &one_offer, &[0, 1 << 40, 0]), "client_reference length"),
        (build_block(1, &one_offer, &[0, 0, 0, 0, 65, 0]), "offer_key length 65"),
        (append_frame(build_block(1, &one_offer, &[0, 1, 0, 0, 0, 0]), &[255]), "not UTF-8"),
        (append_frame(build_block(1, &one_offer, &[0, 1, 0, 0, 1, 0]), "é".as_bytes()), "not UTF-8"),
    ] {
        let error = decode_block(&mut Decoder::default(), &block).unwrap_err().to_string();
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

fn count_bytes_per_entry(changes: impl Iterator<Item = OfferChange>) -> f64 {
    let changes = Vec::from_iter(changes);
    encode_changes(&mut Encoder::default(), &changes).0.len() as f64 / changes.len() as f64
}

#[test]
fn blocks_are_close_to_the_entropy_of_their_entries() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let fills = (1 << 40..).take(300).map(|version| OfferChange::Progress {
        offer_id: OfferId::new(
            Revision(version - random.random_range(1..1 << 20)),
            Slot::from_hash(random.random()),
        ),
        version: Revision(version),
        filled_quantity: *[1_000, 50_000, 7_000_000, 1 << 50].choose(&mut random).unwrap(),
        status: OfferStatus::Open,
    });
    // An age of 20 bits, a slot of 12, and one of four quantities.
    assert!(count_bytes_per_entry(fills) < 4.25 + 0.3);

    let draw_want = |_| Want { good: Good(random.random_range(0..1 << 16)), limit_give: 1, limit_receive: 1 };
    let wants = Vec::from_iter((0..20).map(draw_want));
    let posts = (1 << 40..).take(300).map(|version| {
        let (version, member_id) = (Revision(version), MemberId(random.random_range(0..1 << 16)));
        let (offer_id, wants) = (OfferId::new(version, member_id.slot()), wants.clone().into());
        OfferChange::Whole(Offer { offer_id, version, member_id, quantity: 1, wants, ..Offer::default() })
    });
    // A member id of 16 bits, and the same alternatives each time.
    assert!(count_bytes_per_entry(posts) < 2.0 + 0.5);
}
