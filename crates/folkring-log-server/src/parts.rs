//! Builds transactions from an order and its bodies. Nothing else is an input, so every server builds the same bytes.

use folkring_keys::append_transactions;
use folkring_wire::batch::{CommittedBatch, Control, TransactionWriter};
use folkring_wire::map::StripeId;
use folkring_wire::order::{Order, OrderedBody};
use folkring_wire::stripe::{Body, merge_transactions};

/// Returns the part of `entry` that belongs to `stripe_id`, or without one the whole entry. `get_body` is called for each
/// body that this needs, and the result is `None` if any is missing.
pub(crate) fn build_part(
    entry: &CommittedBatch,
    stripe_id: Option<StripeId>,
    mut get_body: impl FnMut(&OrderedBody) -> Option<Body>,
) -> Option<CommittedBatch> {
    let Some(order) = Order::decode(&entry.transactions) else { return Some(entry.clone()) };
    let is_selected = |ordered: &&OrderedBody| stripe_id.is_none_or(|id| id == ordered.stripe_id);
    let bodies = Vec::from_iter(
        order.bodies.iter().filter(is_selected).map(|ordered| Some((ordered, get_body(ordered)?))),
    );
    let bodies: Vec<_> = bodies.into_iter().collect::<Option<_>>()?;
    let mut writer =
        TransactionWriter::with_capacity(bodies.iter().map(|(_, body)| body.as_bytes().len()).sum());
    for (ordered, body) in &bodies {
        append_transactions(&mut writer, body.decode().1, &ordered.outcomes);
    }
    let inline_transactions = order.bodies.first().filter(is_selected).map(|_| &order.inline_transactions);
    let transactions = merge_transactions([&writer.take_bytes()].into_iter().chain(inline_transactions));
    // An order has no control in the log, but a read for the feed or a backup adds the fill horizon.
    let mut control = entry.control.clone();
    if stripe_id.is_some() {
        let replaced =
            control.replace(Control::Part(order.bodies.iter().map(|body| body.stripe_id).collect()));
        assert!(replaced.is_none(), "the entry at {:?} has both bodies and a control", entry.position);
    }
    Some(CommittedBatch { transactions, control, ..*entry })
}
