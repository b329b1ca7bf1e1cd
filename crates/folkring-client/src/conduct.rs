//! Shows how each fleet's loops treat the members, from receipts and offers. The servers do no work for it beyond those reads.
//!
//! A leg's *gain* is the logarithm of what it received over the least that its limit accepts. A receipt has no limits, and the
//! cluster keeps old versions of offers only for a minute. But the current terms also applied to an earlier fill if only
//! loops came after it, which the versions in the receipts show.

use std::collections::BTreeMap;

use folkring_api::MAX_PAGE_SIZE;
use futures::{StreamExt, TryStreamExt};
use rustc_hash::FxHashMap;
use serde::Serialize;

use crate::v1::{self, Reason};
use crate::{Client, Error, Result};

/// Bounds the memory of one call.
const MAX_REVISION_COUNT: u64 = 10_000_000;
/// With 1,024 wants each, so many offers still fit into a response.
const OFFERS_PER_READ: usize = 500;
const CONCURRENT_READ_COUNT: usize = 8;
/// A leg with less has traded at its limit, apart from rounding.
const MIN_GAIN: f64 = 1e-4;

/// A field is `None` if no loop has the limits that it needs.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct FleetConduct {
    pub subject: String,
    pub loop_count: u64,
    /// The loops for which the limits of all legs are still known.
    pub measured_loop_count: u64,
    /// The mean over the measured loops with a surplus: 1 if all legs gain equally, and 0 if one leg takes everything.
    pub evenness: Option<f64>,
    /// The median factor by which a leg received more than its limit, minus 1.
    pub median_gain: Option<f64>,
    /// The share of the legs that received no more than their limit.
    pub at_limit_share: Option<f64>,
    /// The member with the most legs, and its share of the loops. A fleet's own member can hide its gain behind a strict limit.
    pub top_member_id: u64,
    pub top_member_share: f64,
    pub median_fill_quantity: u64,
    /// The median of a fill's quantity over that of its offer.
    pub median_fill_share: Option<f64>,
}

#[derive(Clone, Copy)]
struct LegMeasure {
    gain: f64,
    fill_share: f64,
}

fn measure_leg(fill: &v1::Fill, offer: &v1::Offer) -> Option<LegMeasure> {
    let wants = offer.wants.iter().filter(|want| want.good == fill.receive_good);
    let rate = wants.map(|want| want.limit_give as f64 / want.limit_receive as f64).reduce(f64::max)?;
    let gain = (rate * fill.receive_quantity as f64 / fill.give_quantity as f64).ln().max(0.0);
    Some(LegMeasure { gain, fill_share: fill.give_quantity as f64 / offer.quantity as f64 })
}

/// A receipt, and the measure of each leg whose terms are known.
type MeasuredLoop<'a> = (&'a v1::Receipt, Vec<Option<LegMeasure>>);

/// `receipts` are all loops up to the revision of `offers`, oldest first.
fn measure_with_current_terms(receipts: &[v1::Receipt], offers: Vec<v1::Offer>) -> Vec<MeasuredLoop<'_>> {
    let mut offers = FxHashMap::from_iter(offers.into_iter().map(|offer| (offer.offer_id, offer)));
    let mut measure_fill = |fill: &v1::Fill, revision| {
        let offer = offers.get_mut(&fill.offer_id).filter(|offer| offer.version == revision)?;
        offer.version = fill.version;
        measure_leg(fill, offer)
    };
    let loops = receipts.iter().rev();
    loops
        .map(|receipt| {
            (receipt, receipt.fills.iter().map(|fill| measure_fill(fill, receipt.revision)).collect())
        })
        .collect()
}

fn compute_median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values = Vec::from_iter(values);
    let index = values.len().checked_sub(1)? / 2;
    Some(
        *values
            .select_nth_unstable_by(index, |left, right| left.partial_cmp(right).expect("no value is NaN"))
            .1,
    )
}

fn compute_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    (count > 0.0).then(|| sum / count)
}

fn compute_evenness(legs: &[Option<LegMeasure>]) -> Option<f64> {
    let gains: Vec<f64> = legs.iter().map(|leg| Some(leg.as_ref()?.gain)).collect::<Option<_>>()?;
    let (max_gain, total_gain) = (gains.iter().copied().reduce(f64::max)?, gains.iter().sum::<f64>());
    (max_gain >= MIN_GAIN).then(|| (1.0 - max_gain / total_gain) / (1.0 - 1.0 / gains.len() as f64))
}

fn summarize_fleet(subject: &str, loops: &[MeasuredLoop]) -> FleetConduct {
    let fills = loops.iter().flat_map(|(receipt, _)| &receipt.fills);
    let legs = loops.iter().flat_map(|(_, legs)| legs.iter().flatten());
    let mut leg_counts = BTreeMap::<u64, u64>::new();
    fills.clone().for_each(|fill| *leg_counts.entry(fill.member_id).or_default() += 1);
    let (top_member_id, top_count) =
        leg_counts.into_iter().max_by_key(|&(_, count)| count).unwrap_or_default();
    FleetConduct {
        subject: subject.into(),
        loop_count: loops.len() as u64,
        measured_loop_count: loops.iter().filter(|(_, legs)| legs.iter().all(Option::is_some)).count() as u64,
        evenness: compute_mean(loops.iter().filter_map(|(_, legs)| compute_evenness(legs))),
        median_gain: compute_median(legs.clone().map(|leg| leg.gain.exp_m1())),
        at_limit_share: compute_mean(legs.clone().map(|leg| f64::from(leg.gain < MIN_GAIN))),
        top_member_id,
        top_member_share: top_count as f64 / loops.len() as f64,
        median_fill_quantity: compute_median(fills.map(|fill| fill.give_quantity)).unwrap_or(0),
        median_fill_share: compute_median(legs.map(|leg| leg.fill_share)),
    }
}

impl Client {
    /// Describes each fleet that cleared a loop in the last `revision_count` revisions. The token must be allowed to read receipts.
    pub async fn get_fleet_conduct(&self, revision_count: u64) -> Result<Vec<FleetConduct>> {
        if !(1..=MAX_REVISION_COUNT).contains(&revision_count) {
            let message =
                format!("revision_count {revision_count} is outside the range 1 to {MAX_REVISION_COUNT}");
            return Err(Error::new(Reason::InvalidArgument, message));
        }
        let revision = self.get_revision().await?;
        let (mut after_revision, mut receipts) = (revision.saturating_sub(revision_count), Vec::new());
        while after_revision < revision {
            let page = self
                .list_receipts(v1::ListReceiptsRequest { after_revision, page_size: MAX_PAGE_SIZE as u32 })
                .await?;
            receipts.extend(page.receipts.into_iter().filter(|receipt| receipt.revision <= revision));
            after_revision = page.last_revision;
        }
        let mut offer_ids =
            Vec::from_iter(receipts.iter().flat_map(|receipt| &receipt.fills).map(|fill| fill.offer_id));
        offer_ids.sort_unstable();
        offer_ids.dedup();
        let reads = Vec::from_iter(
            offer_ids.chunks(OFFERS_PER_READ).map(|ids| self.read_retained_offers(ids.to_vec(), revision)),
        );
        let offers =
            futures::stream::iter(reads).buffered(CONCURRENT_READ_COUNT).map_ok(Option::unwrap_or_default);
        let mut loops = measure_with_current_terms(&receipts, offers.try_concat().await?);
        self.measure_with_retained_terms(&mut loops).await?;
        let mut fleets = BTreeMap::<&str, Vec<_>>::new();
        loops.into_iter().for_each(|measured| fleets.entry(&measured.0.solver).or_default().push(measured));
        Ok(fleets.iter().map(|(subject, loops)| summarize_fleet(subject, loops)).collect())
    }

    /// Returns `None` if `revision` has expired.
    async fn read_retained_offers(
        &self,
        offer_ids: Vec<u64>,
        revision: u64,
    ) -> Result<Option<Vec<v1::Offer>>> {
        match self.get_offers(v1::GetOffersRequest { offer_ids, revision: Some(revision) }).await {
            Err(error) if error.reason == Reason::RevisionExpired => Ok(None),
            result => Ok(Some(result?.offers)),
        }
    }

    /// Reads the offers of the loops with an unknown leg at their own revision. `loops` begins with the newest.
    async fn measure_with_retained_terms(&self, loops: &mut [MeasuredLoop<'_>]) -> Result<()> {
        let mut incomplete =
            Vec::from_iter(loops.iter_mut().filter(|(_, legs)| legs.iter().any(Option::is_none)));
        for batch in incomplete.chunks_mut(CONCURRENT_READ_COUNT) {
            let reads = Vec::from_iter(batch.iter().map(|(receipt, _)| {
                self.read_retained_offers(
                    receipt.fills.iter().map(|fill| fill.offer_id).collect(),
                    receipt.revision,
                )
            }));
            for ((receipt, legs), offers) in batch.iter_mut().zip(futures::future::try_join_all(reads).await?)
            {
                let Some(offers) = offers else { return Ok(()) };
                let find_offer =
                    |fill: &v1::Fill| offers.iter().find(|offer| offer.offer_id == fill.offer_id);
                *legs = receipt.fills.iter().map(|fill| measure_leg(fill, find_offer(fill)?)).collect();
            }
        }
        Ok(())
    }
}

#[test]
fn current_terms_apply_only_to_the_fills_after_the_last_other_change() {
    let build_receipt = |(version, revision)| {
        let fill = v1::Fill { version, give_quantity: 1, receive_quantity: 2, ..Default::default() };
        v1::Receipt { revision, fills: vec![fill], ..Default::default() }
    };
    // Revision 3 is an edit.
    let receipts = [(1, 2), (3, 4), (4, 5)].map(build_receipt);
    let wants = vec![v1::Want { good: 0, limit_give: 1, limit_receive: 1 }];
    let list_gains = |version| {
        let offers = vec![v1::Offer { version, quantity: 9, wants: wants.clone(), ..Default::default() }];
        Vec::from_iter(
            measure_with_current_terms(&receipts, offers).iter().map(|(_, legs)| Some(legs[0]?.gain)),
        )
    };
    assert_eq!(list_gains(5), [Some(2f64.ln()), Some(2f64.ln()), None]);
    assert_eq!(list_gains(6), [None; 3]);
}
