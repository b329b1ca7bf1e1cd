use folkring_book::{CompactString, Fill, OfferStatus, Refusal, Want};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::codec::encode_value;

struct Generator(ChaCha8Rng);

impl Generator {
    /// Every length is equally likely.
    fn draw_integer(&mut self) -> u64 {
        self.0.random::<u64>().unbounded_shr(self.0.random_range(0..=64))
    }

    fn draw_option<T>(&mut self, draw: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.0.random_bool(0.7).then(|| draw(self))
    }

    fn draw_list<T>(&mut self, draw: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..[0, 1, 3, 130][self.0.random_range(0..4)]).map(|_| draw(self)).collect()
    }

    fn draw_text(&mut self) -> CompactString {
        self.draw_list(|generator| ['a', 'ü'][generator.0.random_range(0..2)]).into_iter().collect()
    }

    fn draw_request_id(&mut self) -> RequestId {
        let uuid = self.draw_option(|generator| RequestId::from_uuid_bytes(generator.0.random()));
        uuid.unwrap_or_else(|| self.draw_text().as_str().into())
    }

    fn draw_terms(&mut self) -> OfferTerms {
        let wants = self.draw_list(|generator| Want {
            good: Good(generator.draw_integer() as u32),
            limit_give: generator.draw_integer(),
            limit_receive: generator.draw_integer(),
        });
        OfferTerms {
            member_id: MemberId(self.draw_integer()),
            give_good: Good(self.draw_integer() as u32),
            quantity: self.draw_integer(),
            wants: wants.into(),
            lot_size: self.draw_integer(),
            minimum_fill: self.draw_integer(),
            expires_at: self.draw_option(Self::draw_integer),
            client_reference: self.draw_text(),
        }
    }

    fn draw_operation(&mut self) -> Operation {
        let (member_id, offer_id) = (MemberId(self.draw_integer()), OfferId(self.draw_integer()));
        match self.0.random_range(0..7) {
            0 => Operation::Post(self.draw_terms()),
            1 => {
                let state = StateEdit {
                    expected_version: self.draw_option(Self::draw_integer).map(Revision),
                    quantity: self.draw_option(Self::draw_integer),
                    lot_size: self.draw_option(Self::draw_integer),
                    minimum_fill: self.draw_option(Self::draw_integer),
                    expires_at: self.draw_option(|generator| generator.draw_option(Self::draw_integer)),
                };
                let wants = self.draw_option(|generator| generator.draw_terms().wants);
                let edit = Edit { state, wants, client_reference: self.draw_option(Self::draw_text) };
                Operation::Edit { member_id, offer_id, edit }
            }
            2 => Operation::Fill { member_id, offer_id, quantity: self.draw_integer() },
            3 => Operation::Cancel { member_id, offer_id },
            4 => Operation::CancelAll { member_id },
            5 => Operation::ReopenableCancel { member_id, offer_id },
            _ => Operation::Propose(Proposal {
                legs: self.draw_list(|generator| Leg {
                    offer_id: OfferId(generator.draw_integer()),
                    version: Revision(generator.draw_integer()),
                    quantity: generator.draw_integer(),
                    want_index: generator.draw_integer() as u32,
                }),
                version_check: if self.0.random() { VersionCheck::Exact } else { VersionCheck::SameTerms },
                dry_run: self.0.random(),
            }),
        }
    }

    fn draw_task(&mut self) -> Task {
        let key = RequestKey {
            high: self.0.random(),
            low: self.0.random(),
            slot: Slot::from_hash(self.draw_integer()),
            time_s: self.draw_option(Self::draw_integer),
        };
        if self.0.random_bool(0.1) {
            return Task::LookUpResult(key);
        }
        Task::Write(PreparedWrite {
            digest: RequestDigest { key, body_hash: self.0.random() },
            request: WriteRequest {
                subject: self.draw_text(),
                request_id: self.draw_request_id(),
                operation: self.draw_operation(),
            },
            authorization: Authorization {
                revocation_version: self.draw_integer(),
                token_fingerprint: self.draw_integer() as u32,
            },
            reply_want_count: self.draw_integer() as u16,
            counts_open_offers: false,
        })
    }

    fn draw_effect(&mut self, status: OfferStatus) -> Effect {
        let terms = self.draw_terms();
        match self.0.random_range(0..5) {
            0 => Effect::CancelledAll,
            1 | 2 => Effect::Offer(Offer {
                offer_id: OfferId(self.draw_integer()),
                version: Revision(self.draw_integer()),
                member_id: terms.member_id,
                give_good: terms.give_good,
                quantity: terms.quantity,
                filled_quantity: self.draw_integer(),
                wants: terms.wants,
                lot_size: terms.lot_size,
                minimum_fill: terms.minimum_fill,
                expires_at: terms.expires_at,
                client_reference: terms.client_reference,
                status,
                offer_key: self.draw_text(),
            }),
            _ => Effect::Receipt(Receipt {
                proposal_id: self.draw_request_id(),
                solver: self.draw_text(),
                revision: Revision(self.draw_integer()),
                committed_at: self.draw_integer(),
                fills: self.draw_list(|generator| Fill {
                    offer_id: OfferId(generator.draw_integer()),
                    version: Revision(generator.draw_integer()),
                    member_id: MemberId(generator.draw_integer()),
                    give_good: Good(generator.draw_integer() as u32),
                    give_quantity: generator.draw_integer(),
                    receive_good: Good(generator.draw_integer() as u32),
                    receive_quantity: generator.draw_integer(),
                }),
            }),
        }
    }

    fn draw_response(&mut self) -> Response {
        let (revision, status) = (Revision(self.draw_integer()), OfferStatus::ALL[self.0.random_range(0..4)]);
        let cause = match self.0.random_range(0..9) {
            0 => return Response::ResultNotFound,
            1 => return Response::Write(WriteResult::Refused(Refusal::Overloaded)),
            2 => RejectionCause::StaleVersion { version: revision },
            3 => RejectionCause::OfferClosed { status },
            4 => RejectionCause::IdConflict { revision },
            _ => {
                return Response::Write(WriteResult::Committed(Commit {
                    revision,
                    effect: self.draw_effect(status),
                }));
            }
        };
        Response::Write(WriteResult::Rejected(Rejection {
            cause,
            leg_index: self.draw_option(|generator| generator.0.random()),
            offer_id: self.draw_option(Self::draw_integer).map(OfferId),
            current: self
                .draw_option(|generator| (Revision(generator.draw_integer()), generator.draw_integer())),
        }))
    }
}

#[test]
fn submissions_decode_from_their_derived_encoding() {
    let mut generator = Generator(ChaCha8Rng::seed_from_u64(1));
    let expected = Vec::from_iter((0..3_000).map(|_| (generator.draw_integer(), generator.draw_task())));
    let encoded = Vec::from_iter(expected.iter().flat_map(encode_value));
    let (bytes, mut task, mut subject) = (&mut &encoded[..], Task::ReadRevision, Subject::default());
    for (expected_ticket, expected_task) in &expected {
        let ticket = take_submission(bytes, &mut task, &mut vec![Leg::default(); 2], &mut subject).unwrap();
        assert_eq!((ticket, &task), (*expected_ticket, expected_task));
        if let Task::Write(write) = &task {
            let mut encoded = Vec::new();
            gateway::append_submission(&mut encoded, ticket, write);
            assert_eq!(encoded, encode_value(&(ticket, &task)));
        }
    }
    assert!(bytes.is_empty());
}

#[test]
fn responses_have_their_derived_encoding() {
    let mut generator = Generator(ChaCha8Rng::seed_from_u64(2));
    for _ in 0..3_000 {
        let (response, mut encoded) = (generator.draw_response(), Vec::new());
        append_response(&mut encoded, &response);
        assert_eq!(encoded, encode_value(&response), "{response:?}");
        let expected = (7, None, response);
        let bytes = &mut &encode_value(&expected)[..];
        assert_eq!((gateway::take_response(bytes), bytes.len()), (Some(expected), 0));
    }
}

#[test]
fn truncated_submission_or_response_is_rejected_and_a_damaged_one_causes_no_panic() {
    let decode_submission = |mut bytes: &[u8]| {
        take_submission(&mut bytes, &mut Task::ReadRevision, &mut Vec::new(), &mut Subject::default())
            .is_some()
    };
    let decode_response = |mut bytes: &[u8]| gateway::take_response(&mut bytes).is_some();
    let mut generator = Generator(ChaCha8Rng::seed_from_u64(3));
    for _ in 0..500 {
        let submission = encode_value(&(7_u64, generator.draw_task()));
        let response = encode_value(&(7_u64, None::<crate::StageTimes>, generator.draw_response()));
        for (bytes, decode) in
            [(submission, &decode_submission as &dyn Fn(&[u8]) -> bool), (response, &decode_response)]
        {
            assert!(decode(&bytes));
            for index in 0..bytes.len() {
                assert!(!decode(&bytes[..index]), "{index} bytes of {bytes:?}");
                // The second is a length of 2^56 - 1.
                for damage in [&[generator.0.random()][..], b"\xff\xff\xff\xff\xff\xff\xff\x7f"] {
                    decode(&[&bytes[..index], damage, &bytes[index + 1..]].concat());
                }
            }
        }
    }
}
