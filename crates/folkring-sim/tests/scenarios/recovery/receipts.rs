//! A page of receipts shows every acknowledged loop, like any other read, while a shard has no majority.

use folkring_book::Revision;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_sim::{CrashKind, SECOND};

use crate::fixture::{Fixture, expect_commit, run_scenario};

#[track_caller]
fn assert_only_receipt_is_listed(fixture: &mut Fixture, expected_revision: Revision) {
    let read = ReadRequest::Receipts { after_revision: Revision(0), limit: 100, includes_owner_fills: true };
    let result = fixture.execute_read(read, None);
    let Ok(ReadResponse::Receipts { receipts, last_revision, .. }) = result else {
        panic!("the read returned {result:?}")
    };
    assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.revision)), [expected_revision]);
    assert_eq!(last_revision, fixture.cluster.log.get_last_revision());
}

#[test]
fn receipts_reach_the_last_write_before_and_after_an_election_while_a_shard_has_one_replica() {
    run_scenario(|fixture| {
        let revision = expect_commit(fixture.execute_proposal(None)).revision;
        fixture.run_for(SECOND);
        for replica in fixture.cluster.map.shards[2].replicas.into_iter().skip(1) {
            fixture.cluster.crash_node(replica, CrashKind::Kill);
        }
        fixture.run_for(2 * SECOND);
        fixture.post_offers(1);
        assert_only_receipt_is_listed(fixture, revision);
        fixture.change_leader();
        assert_only_receipt_is_listed(fixture, revision);
    });
}
