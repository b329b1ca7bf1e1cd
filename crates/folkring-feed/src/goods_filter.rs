//! Limits a feed or snapshot to the offers that give certain goods.
//!
//! The filter applies to the frames and pages that all callers share, so it costs other callers and the shards nothing.
//! The log has no `give_good` for a fill, a cancel or an expiry. A filtered feed therefore has all of those.

use folkring_api::MAX_FILTER_GOOD_COUNT;
use folkring_book::{Good, Offer, OfferChange};

use crate::InvalidArgument;

/// The goods in ascending order.
pub struct GoodsFilter(Vec<Good>);

impl GoodsFilter {
    /// Returns `None` for an empty list, which selects every offer.
    pub fn parse(goods: &[u32]) -> Result<Option<Self>, InvalidArgument> {
        if goods.len() > MAX_FILTER_GOOD_COUNT {
            return Err(InvalidArgument(format!(
                "goods count {} exceeds {MAX_FILTER_GOOD_COUNT}",
                goods.len()
            )));
        }
        let mut goods = Vec::from_iter(goods.iter().copied().map(Good));
        goods.sort_unstable();
        Ok((!goods.is_empty()).then_some(Self(goods)))
    }

    pub fn includes_offer(&self, offer: &Offer) -> bool {
        self.0.binary_search(&offer.give_good).is_ok()
    }

    pub fn includes_change(&self, change: &OfferChange) -> bool {
        match change {
            OfferChange::Whole(offer) => self.includes_offer(offer),
            OfferChange::Progress { .. } => true,
        }
    }
}
