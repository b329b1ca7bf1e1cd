use folkring_book::*;

use super::request::Observation;
use super::*;
use crate::certification::Durability;
use crate::gateway::tests::{build_context, prepare_proposal};
use crate::validation::Answer;
use crate::{Role, Settings};

/// A loop that names version 5, with its id absent at `id_revision` and each offer at `version` on a replica
/// at `offer_revision`.
fn build_request(id_revision: u64, version: u64, offer_revision: u64) -> Request {
    let observe = |answer, revision| Observation { answer, revision: Revision(revision), log_time: 0 };
    let legs = (0..3).map(|index| {
        let want = Some(Want { good: Good(0), limit_give: 1, limit_receive: 1 });
        let state = OfferState { version: Revision(version), quantity: 9, ..Default::default() };
        observe(
            Answer::Leg { state, terms: LegTerms { member_id: MemberId(index), give_good: Good(0), want } },
            offer_revision,
        )
    });
    Box::new(RequestState {
        task: Task::Write(prepare_proposal("fleet", "id", 5, VersionCheck::Exact)),
        reply_to: None,
        deadline: Instant::NEVER,
        may_have_committed: false,
        min_revision: Revision(0),
        read_revision: None,
        observations: [observe(Answer::IdAbsent, id_revision)].into_iter().chain(legs).collect(),
    })
}

#[test]
fn stale_rejection_needs_an_id_check_as_new_as_the_conflicting_write() {
    let decide = |id_revision| decide_next_step(&build_request(id_revision, 8, 9), Revision(9));
    assert!(matches!(decide(7), Decision::CertifyRejection { is_permanent: true, .. }));
    assert!(matches!(decide(8), Decision::Respond(Response::Write(WriteResult::Rejected(_)))));
}

#[test]
fn lagging_replica_never_causes_a_rejection() {
    let mut request = build_request(9, 3, 4);
    assert!(matches!(
        decide_next_step(&request, Revision(9)),
        Decision::Revalidate { min_revision: Revision(5) }
    ));
    assert!(matches!(decide_next_step(&request, Revision(4)), Decision::ReadRevision));
    request.read_revision = Some(Revision(4));
    assert!(matches!(
        decide_next_step(&request, Revision(4)),
        Decision::Refuse(Refusal::FutureVersion { .. })
    ));
    assert!(matches!(decide_next_step(&build_request(9, 5, 5), Revision(9)), Decision::Certify));
}

#[test]
fn commit_is_held_until_exactly_the_touched_shards_are_durable() {
    let context = &mut build_context(Role::Proxy, Settings::default());
    let id_slot = prepare_proposal("fleet", "id", 5, VersionCheck::Exact).digest.key.slot;
    let offer_slot = Slot(id_slot.0 ^ 2048);
    let touched_shards = [id_slot, offer_slot].map(|slot| context.map().get_slot_owner(slot).index());
    for lagging_shard in 0..8 {
        let revision = Revision(10);
        let fills = vec![Fill { offer_id: OfferId::new(Revision(1), offer_slot), ..Default::default() }];
        let effect = Effect::Receipt(Receipt {
            proposal_id: "id".into(),
            solver: "fleet".into(),
            revision,
            committed_at: 0,
            fills,
        });
        let mut responder = Responder::default();
        responder.respond(
            context,
            build_request(9, 5, 9),
            Response::Write(WriteResult::Committed(Commit { revision, effect })),
        );
        responder
            .update_durability(context, Durability { map_version: 2, shard_revisions: vec![revision; 8] });
        assert!(responder.is_holding_results(), "durability under another map does not count");
        let mut shard_revisions = vec![revision; 8];
        shard_revisions[lagging_shard] = Revision(9);
        responder.update_durability(context, Durability { map_version: 1, shard_revisions });
        assert_eq!(responder.is_holding_results(), touched_shards.contains(&lagging_shard));
    }
}
