//! Validation of text ids whose filters do not fit in memory.

use folkring_book::RequestKey;
use folkring_role::DiskLane;
use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::validation::{Answer, BatchName, Check, ValidationPart};
use folkring_wire::{Message, NodeId, Settings};

use crate::cluster::{Cluster, create_map, create_settings};

#[test]
fn first_validation_shows_that_a_text_id_is_new_and_never_that_a_stored_one_is() {
    let mut cluster = Cluster::new(5, create_map(1), Settings { id_filter_bytes: 0, ..create_settings() });
    cluster.generator.permanent_id_share = 1.0;
    cluster.start_log();
    cluster.commit_transactions(600);
    cluster.wait_until_durable();
    let stored_keys = Vec::from_iter(cluster.get_model().results.into_iter().map(|(key, _)| key));
    let keys = stored_keys.iter().flat_map(|&key| [RequestKey { high: !key.high, ..key }, key]);
    let (replica, mut checks) = (cluster.get_first_replica(), Vec::new());
    keys.for_each(|key| append_value(&mut checks, &Check::Id(key)));
    cluster.stalled_lane = Some(DiskLane::Read);
    let parts = vec![ValidationPart {
        replica,
        min_revision: cluster.get_revision(),
        checks: checks.into(),
        want_limits: Vec::new(),
    }];
    let round = BatchName { proxy: NodeId(0), incarnation: 0, sequence: 0 };
    let Message::Validated { replies, .. } =
        cluster.call_replica(replica, Message::Validate { round, parts })
    else {
        panic!("expected Validated");
    };
    let answers: Vec<Answer> = decode_values(replies[0].answers.as_ref().unwrap()).collect();
    assert!(stored_keys.len() > 100 && answers.len() == 2 * stored_keys.len());
    for pair in answers.chunks(2) {
        assert!(matches!(pair, [Answer::IdAbsent, Answer::Loading | Answer::IdFound(_)]), "{pair:?}");
    }
    assert!(answers.contains(&Answer::Loading));
    cluster.stalled_lane = None;
    cluster.assert_all_current();
}
