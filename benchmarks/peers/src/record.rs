//! The binary records that all three peers store and return. Integers are big-endian.
//!
//! A committed request produces one [`Change`]. The same bytes are its result, its entry in the change
//! record, and what is stored under its id for a retry.

use anyhow::{Result, bail};
use bytes::{Buf, BufMut};
use folkring_checker::event::{OfferState, Status, Terms, Want};
use serde::{Deserialize, Serialize};

/// An offer with one want, and without lot size, minimum fill or expiry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub version: u64,
    pub offer_id: u64,
    pub status: Status,
    pub filled_quantity: u64,
    pub quantity: u64,
    pub member_id: u64,
    pub give_good: u32,
    pub want: Want,
}

impl Offer {
    pub fn from_terms(offer_id: u64, terms: &Terms) -> Self {
        let &Terms { member_id, give_good, quantity, .. } = terms;
        let (status, want) = (Status::Open, terms.wants[0]);
        Self { version: 0, offer_id, status, filled_quantity: 0, quantity, member_id, give_good, want }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u64(self.version);
        output.put_u64(self.offer_id);
        output.put_u16(self.status as u16);
        output.put_u64(self.filled_quantity);
        output.put_u64(self.quantity);
        output.put_u64(self.member_id);
        output.put_u32(self.give_good);
        encode_want(self.want, output);
    }

    pub fn decode(input: &mut &[u8]) -> Result<Self> {
        Ok(Self {
            version: input.try_get_u64()?,
            offer_id: input.try_get_u64()?,
            status: match input.try_get_u16()? {
                0 => Status::Open,
                1 => Status::Filled,
                2 => Status::Cancelled,
                status => bail!("status {status} is not defined"),
            },
            filled_quantity: input.try_get_u64()?,
            quantity: input.try_get_u64()?,
            member_id: input.try_get_u64()?,
            give_good: input.try_get_u32()?,
            want: Want {
                good: input.try_get_u32()?,
                limit_give: input.try_get_u64()?,
                limit_receive: input.try_get_u64()?,
            },
        })
    }
}

pub fn encode_want(want: Want, output: &mut Vec<u8>) {
    output.put_u32(want.good);
    output.put_u64(want.limit_give);
    output.put_u64(want.limit_receive);
}

impl From<Offer> for OfferState {
    fn from(offer: Offer) -> Self {
        let Offer { version, offer_id, status, filled_quantity, quantity, member_id, give_good, want } =
            offer;
        let terms = Terms { member_id, give_good, quantity, wants: [want].into(), ..Terms::default() };
        Self { offer_id, version, filled_quantity, status, terms: Some(terms) }
    }
}

/// A revision, and the state at that revision of each offer that the request named.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub revision: u64,
    pub offers: Vec<Offer>,
}

impl Change {
    pub fn decode(mut input: &[u8]) -> Result<Self> {
        let mut change = Self { revision: input.try_get_u64()?, offers: Vec::new() };
        while !input.is_empty() {
            change.offers.push(Offer::decode(&mut input)?);
        }
        Ok(change)
    }

    /// Omits the offer of a cancel that found it closed.
    pub fn list_changed_offers(&self) -> impl Iterator<Item = Offer> {
        self.offers.iter().copied().filter(|offer| offer.version == self.revision)
    }
}
