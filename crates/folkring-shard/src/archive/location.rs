//! Tests the archive's location while a replica has no [anchor](folkring_history::anchor), which can last for days.
//!
//! Each replica writes a small object, and reads that of a peer. These objects are no anchors, because one may have been
//! written beneath a mount point.

use std::collections::BTreeSet;
use std::io;

use folkring_history::anchor::check_anchor;
use folkring_storage::{ObjectStore, write_verified_object};
use folkring_wire::NodeId;

fn format_check_name(node_id: NodeId) -> String {
    format!("history-1/checks/{}", node_id.0)
}

/// Writes the object of `node_id`, unless it is readable.
pub fn create_check_object(store: &dyn ObjectStore, node_id: NodeId) -> io::Result<()> {
    let name = format_check_name(node_id);
    check_anchor(store, &name).or_else(|_| write_verified_object(store, &name, "check".into()))
}

/// Fails if there are `peers`, which have created their objects, and `store` has none of those.
pub fn check_peer_objects(store: &dyn ObjectStore, peers: &BTreeSet<NodeId>) -> io::Result<()> {
    let results = peers.iter().map(|&peer| check_anchor(store, &format_check_name(peer)));
    results.reduce(Result::or).unwrap_or(Ok(())).map_err(|error| {
        io::Error::other(format!("this machine cannot read what the others have written: {error}"))
    })
}
