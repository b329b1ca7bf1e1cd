//! Bulk queries take only the time that clearing leaves.

use folkring_protocol::query::{Scan, ScanTable, ShardQuery, ShardReply};
use folkring_protocol::{Message, Role, Settings};

use crate::cluster::Cluster;

const SCAN_COUNT: u64 = 20;

/// Sends [`SCAN_COUNT`] large scans and then a lookup to a replica on a loaded machine.
fn send_queries(cluster: &mut Cluster) {
    let gateway = cluster.map.list_nodes(Role::Gateway).next().unwrap();
    let (replica, revision) = (cluster.get_first_replica(), cluster.generator.position.revision);
    let node = &mut cluster.processes.get_mut(&replica).unwrap().node;
    node.context.load_percent = 80;
    let scans = (0..SCAN_COUNT).map(|_| ShardQuery::Scan(Scan::new(ScanTable::Offers, 10_000)));
    for (tag, query) in (0..).zip(scans.chain([ShardQuery::Offers(Vec::new())])) {
        node.handle_message(gateway, Message::Query { tag, revision, query });
    }
    (0..SCAN_COUNT).for_each(|_| _ = node.poll());
}

fn take_answered_tags(cluster: &mut Cluster) -> Vec<u64> {
    let get_tag = |(_, message)| match message {
        Message::QueryReply { tag, reply: ShardReply::Scan { .. } | ShardReply::Offers(_) } => tag,
        message => panic!("unexpected {message:?}"),
    };
    cluster.received.drain(..).map(get_tag).collect()
}

#[test]
fn bulk_queries_pause_only_while_the_log_is_busy_and_delay_no_lookup() {
    let mut cluster = Cluster::with_history(1, Settings::default());
    cluster.generator.post_share = 1.0;
    cluster.commit_transactions(4_000);
    cluster.wait_until_durable();
    send_queries(&mut cluster);
    cluster.run_for(10);
    let tags = take_answered_tags(&mut cluster);
    assert!(tags.contains(&SCAN_COUNT) && tags.len() <= 5, "{tags:?}");
    cluster.run_for(300);
    assert_eq!(tags.len() + take_answered_tags(&mut cluster).len(), SCAN_COUNT as usize + 1);

    cluster.run_for(1_000);
    send_queries(&mut cluster);
    cluster.run_for(10);
    assert_eq!(take_answered_tags(&mut cluster), Vec::from_iter(0..=SCAN_COUNT));
}
