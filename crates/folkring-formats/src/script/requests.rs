//! The script's requests. A frozen version has their results, so a later version may only add requests behind its `Since`.

use folkring_book::{
    Edit, Effect, Good, MemberId, Offer, OfferId, OfferTerms, Operation, Proposal, Put, Reopen, Revision,
    StateEdit, VersionCheck, WriteRequest, WriteResult,
};
use folkring_sim::Workload;

use super::Script;

/// The clocks stop exactly at the expiry, which fixes its log time.
const EXPIRY_DELAY_MS: u64 = 2_000;

fn expect_offer(result: WriteResult) -> Offer {
    match result {
        WriteResult::Committed(commit) => match commit.effect {
            Effect::Offer(offer) | Effect::Put(_, offer) => offer,
            effect => panic!("expected an offer, got {effect:?}"),
        },
        result => panic!("expected COMMITTED, got {result:?}"),
    }
}

fn create_terms(member_id: u64) -> OfferTerms {
    Workload::create_terms(MemberId(member_id), 100)
}

pub(super) fn execute_requests(script: &mut Script) {
    let offers = post_offers(script);
    propose_loops(script, &offers);
    change_offers(script, &offers);
    put_offers(script, &offers);
    script.advance_clocks(EXPIRY_DELAY_MS);
    script.execute_operation("cancel all", Operation::CancelAll { member_id: MemberId(4) });
}

fn post_offers(script: &mut Script) -> Vec<Offer> {
    let mut one_want = create_terms(1);
    one_want.wants.truncate(1);
    let constrained = OfferTerms {
        give_good: Good(1),
        lot_size: 2,
        minimum_fill: 4,
        client_reference: "référence".into(),
        ..create_terms(2)
    };
    let expiring = OfferTerms { expires_at: Some(script.wall_clock + EXPIRY_DELAY_MS), ..create_terms(3) };
    let large = OfferTerms { quantity: 1 << 50, ..create_terms(1 << 40) };
    let all_terms = [one_want, constrained, expiring, large, create_terms(4), create_terms(4)];
    let post_offer = |(index, terms)| {
        expect_offer(script.execute_operation(&format!("post {index}"), Operation::Post(terms)))
    };
    all_terms.into_iter().enumerate().map(post_offer).collect()
}

fn propose_loops(script: &mut Script, offers: &[Offer]) {
    let exact = Workload::create_proposal(&offers[..3], 10);
    let same_terms = |offers: &[Offer], quantity| Proposal {
        version_check: VersionCheck::SameTerms,
        ..Workload::create_proposal(offers, quantity)
    };
    let mut wrong_good = same_terms(&offers[..3], 10);
    wrong_good.legs[1].want_index = 1;
    let mut underpaid = same_terms(&offers[..3], 10);
    underpaid.legs[1].quantity = 20;
    script.execute_operation("dry run", Operation::Propose(Proposal { dry_run: true, ..exact.clone() }));
    let request = WriteRequest {
        subject: "solver".into(),
        request_id: "loop".into(),
        operation: Operation::Propose(exact.clone()),
    };
    script.execute_request("loop", &request);
    script.execute_request("retry of the loop", &request);
    script.execute_request(
        "reused id",
        &WriteRequest { operation: Operation::Propose(underpaid.clone()), ..request },
    );
    for (title, proposal) in [
        ("stale loop", exact),
        ("loop with the same terms", same_terms(&offers[1..5], 6)),
        ("excessive loop", same_terms(&offers[..3], 500)),
        ("loop below the minimum fill", same_terms(&offers[..3], 2)),
        ("loop outside the lot size", same_terms(&offers[..3], 5)),
        ("loop with a wrong good", wrong_good),
        ("underpaid loop", underpaid),
        (
            "loop that fills an offer",
            same_terms(&[offers[0].clone(), offers[5].clone(), offers[3].clone()], 90),
        ),
    ] {
        script.execute_operation(title, Operation::Propose(proposal));
    }
}

fn change_offers(script: &mut Script, offers: &[Offer]) {
    let Offer { member_id, offer_id, .. } = offers[1];
    let edit_state = |state| Operation::Edit { member_id, offer_id, edit: Edit { state, ..Edit::default() } };
    let whole_edit = Edit {
        state: StateEdit {
            lot_size: Some(0),
            minimum_fill: Some(1),
            expires_at: Some(Some(1 << 42)),
            ..StateEdit::default()
        },
        wants: Some(offers[0].wants.clone()),
        client_reference: Some("edited".into()),
    };
    let lowering = Edit { state: StateEdit { quantity: Some(1), ..StateEdit::default() }, ..Edit::default() };
    let unknown_offer_id = OfferId::new(Revision(1), member_id.slot());
    for (title, operation) in [
        ("edit of the quantity", edit_state(StateEdit { quantity: Some(300), ..StateEdit::default() })),
        ("edit of the terms", Operation::Edit { member_id, offer_id, edit: whole_edit }),
        (
            "stale edit",
            edit_state(StateEdit {
                expected_version: Some(Revision(2)),
                quantity: Some(50),
                ..StateEdit::default()
            }),
        ),
        ("fill", Operation::Fill { member_id, offer_id, quantity: 7 }),
        ("excessive fill", Operation::Fill { member_id, offer_id, quantity: 1_000 }),
        ("cancel of an unknown offer", Operation::Cancel { member_id, offer_id: unknown_offer_id }),
        ("cancel", Operation::Cancel { member_id, offer_id }),
        ("cancel of a closed offer", Operation::Cancel { member_id, offer_id }),
        (
            "edit below the fills",
            Operation::Edit { member_id: offers[3].member_id, offer_id: offers[3].offer_id, edit: lowering },
        ),
        ("fill of a closed offer", Operation::Fill { member_id, offer_id, quantity: 1 }),
    ] {
        script.execute_operation(title, operation);
    }
}

fn put_offers(script: &mut Script, offers: &[Offer]) {
    let put = Put { offer_key: "key".into(), terms: create_terms(5), ..Put::default() };
    let changed = Put { terms: OfferTerms { quantity: 70, ..put.terms.clone() }, ..put.clone() };
    let mut execute_put =
        |title: &str, put: Put| script.execute_operation(title, Operation::Put(Box::new(put)));
    let Offer { member_id, offer_id, .. } = expect_offer(execute_put("put", put.clone()));
    execute_put("unchanged put", put.clone());
    execute_put("put that may only create", Put { create_only: true, ..changed.clone() });
    execute_put("put of a remaining quantity", Put { quantity_is_remaining: true, ..changed });
    for (title, offer) in [("adoption", &offers[4]), ("adoption of a closed offer", &offers[1])] {
        let terms = create_terms(offer.member_id.0);
        execute_put(title, Put { terms, adopt_offer_id: Some(offer.offer_id), ..put.clone() });
    }
    let reopening = Put { reopen: Reopen::UnlessCancelled, ..put.clone() };
    for (title, operation) in [
        ("reopenable cancel", Operation::ReopenableCancel { member_id, offer_id }),
        ("put of a closed key", Operation::Put(Box::new(put.clone()))),
        ("late cancel", Operation::Cancel { member_id, offer_id }),
        ("put after a late cancel", Operation::Put(Box::new(reopening))),
        ("put that reopens", Operation::Put(Box::new(Put { reopen: Reopen::Always, ..put }))),
    ] {
        script.execute_operation(title, operation);
    }
}
