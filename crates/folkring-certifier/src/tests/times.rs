//! The rules that read a time, which the keys of a short candidate omit.

use folkring_book::UnixMillis;
use folkring_wire::map::JumpKind;

use super::*;

const LATE_TIME: UnixMillis = LOG_TIME + 60_000;

fn encode_with_expiry(id: u64, operation: StateOperation, expires_at: UnixMillis) -> Vec<u8> {
    let mut offer = build_offer(id, START, operation);
    offer.state.expires_at = Some(expires_at);
    let kind = match operation {
        StateOperation::Post => {
            offer.state =
                folkring_book::OfferState { version: Revision(0), terms_version: Revision(0), ..offer.state };
            CandidateKind::Post { identity: b"", wants: b"" }
        }
        _ => CandidateKind::Loop { body: b"body" },
    };
    encode_candidate(build_request(id, 0, START), kind, &[offer])
}

fn encode_expiring_loop(id: u64, expires_at: UnixMillis) -> Vec<u8> {
    let spend =
        StateOperation::Spend { version: Revision(id), version_check: VersionCheck::Exact, quantity: 1 };
    encode_with_expiry(id, spend, expires_at)
}

/// Certifies keys that were extracted at [`LOG_TIME`], and expects another validation without a transaction.
#[track_caller]
fn expect_revalidation_of_keys(certifier: &mut Certifier, candidate: &[u8], conditions: &Conditions) {
    let batch = certifier.certify_keys(&extract_keys(candidate, LOG_TIME), conditions);
    assert_eq!(Vec::from_iter(resolve_verdicts(candidate, &batch.outcomes)), [build_revalidate(START.0)]);
}

#[test]
fn short_candidate_is_revalidated_once_the_clocks_reach_its_expiry() {
    let jump = TimeJump { kind: JumpKind::Step, from: LOG_TIME, to: LATE_TIME, revision: START };
    for times in [ExpiryTimes::new(LATE_TIME, None), ExpiryTimes::new(LOG_TIME, Some(jump))] {
        let conditions = Conditions { times, ..Conditions::new(0, &[ShardId(0); SLOT_COUNT], &[None]) };
        for candidate in
            [encode_expiring_loop(1, LATE_TIME), encode_with_expiry(1, StateOperation::Post, LATE_TIME)]
        {
            expect_revalidation_of_keys(&mut Certifier::new(64, START), &candidate, &conditions);
        }
    }
}

#[test]
fn untrusted_keys_are_revalidated() {
    let conditions =
        Conditions { trusts_validations: false, ..Conditions::new(0, &[ShardId(0); SLOT_COUNT], &[None]) };
    expect_revalidation_of_keys(&mut Certifier::new(64, START), &encode_post(1, 0, START), &conditions);
}

#[test]
fn loop_on_a_due_offer_logs_its_expiry() {
    let mut fixture = Fixture::new(64);
    let candidates = [encode_expiring_loop(1, LOG_TIME), encode_expiring_loop(2, LOG_TIME + 1)];
    assert_eq!(fixture.certify_candidate(&candidates[0]), build_revalidate(101));
    assert_eq!(fixture.list_transactions()[0].changes[0].status, OfferStatus::Expired);
    fixture.commit_candidate(&candidates[1]);
}

#[test]
fn loop_on_an_offer_that_expires_inside_a_jump_is_refused() {
    let mut fixture = Fixture::new(64);
    fixture.time_jump =
        Some(TimeJump { kind: JumpKind::Step, from: LOG_TIME, to: LATE_TIME, revision: START });
    let expected = Verdict::Refused(Refusal::ExpiryUnconfirmed { leg_index: Some(0) });
    assert_eq!(fixture.certify_candidate(&encode_expiring_loop(1, LATE_TIME - 1)), expected);
}

#[test]
fn post_with_a_disputed_expiry_waits_for_the_rewind() {
    let mut fixture = Fixture::new(64);
    fixture
        .list_certifiers()
        .into_iter()
        .for_each(|certifier| certifier.disputed_times = 5_000..LOG_TIME + 1);
    fixture.commit_candidate(&encode_with_expiry(1, StateOperation::Post, LOG_TIME + 1));
    assert_eq!(fixture.list_certifiers().map(|certifier| certifier.is_rewind_required.get()), [false; 2]);
    assert_eq!(
        fixture.certify_candidate(&encode_with_expiry(2, StateOperation::Post, LOG_TIME)),
        build_revalidate(101)
    );
    assert_eq!(fixture.list_certifiers().map(|certifier| certifier.is_rewind_required.get()), [true; 2]);
}

#[test]
fn cancel_below_the_fill_horizon_is_revalidated_unless_a_floor_covers_it() {
    let mut fixture = Fixture::new(64);
    fixture.fill_horizon = 1;
    assert_eq!(fixture.certify_candidate(&encode_cancel(1, 1, START)), build_revalidate(100));
    fixture.list_certifiers().into_iter().for_each(|certifier| certifier.time_floors.add_floor(START, 1));
    fixture.commit_candidate(&encode_cancel(1, 1, START));
}
