//! Conversions of offers, fills and receipts.

use folkring_book::{
    Fill, Good, MemberFill, MemberId, Neighbours, Offer, OfferChange, OfferId, OfferStatus, Receipt,
    Revision, Want, Wants,
};

use crate::timestamp::decode_time;
use crate::{ConversionError, Timestamp, v1};

impl From<OfferStatus> for v1::OfferStatus {
    fn from(status: OfferStatus) -> Self {
        match status {
            OfferStatus::Open => Self::Open,
            OfferStatus::Filled => Self::Filled,
            OfferStatus::Cancelled => Self::Cancelled,
            OfferStatus::Expired => Self::Expired,
        }
    }
}

pub(crate) fn encode_status(status: OfferStatus) -> i32 {
    v1::OfferStatus::from(status).into()
}

pub(crate) fn decode_status(number: i32) -> Result<OfferStatus, ConversionError> {
    match v1::OfferStatus::try_from(number) {
        Ok(v1::OfferStatus::Open) => Ok(OfferStatus::Open),
        Ok(v1::OfferStatus::Filled) => Ok(OfferStatus::Filled),
        Ok(v1::OfferStatus::Cancelled) => Ok(OfferStatus::Cancelled),
        Ok(v1::OfferStatus::Expired) => Ok(OfferStatus::Expired),
        _ => Err(ConversionError(format!("status {number} is not an offer status"))),
    }
}

impl From<&Want> for v1::Want {
    fn from(want: &Want) -> Self {
        Self { good: want.good.0, limit_give: want.limit_give, limit_receive: want.limit_receive }
    }
}

impl From<v1::Want> for Want {
    fn from(want: v1::Want) -> Self {
        Self { good: Good(want.good), limit_give: want.limit_give, limit_receive: want.limit_receive }
    }
}

pub(crate) fn encode_wants(wants: &[Want]) -> Vec<v1::Want> {
    wants.iter().map(Into::into).collect()
}

pub(crate) fn decode_wants(wants: Vec<v1::Want>) -> Wants {
    wants.into_iter().map(Into::into).collect()
}

impl From<&Offer> for v1::Offer {
    fn from(offer: &Offer) -> Self {
        Self {
            offer_id: offer.offer_id.0,
            version: offer.version.0,
            member_id: offer.member_id.0,
            give_good: offer.give_good.0,
            quantity: offer.quantity,
            filled_quantity: offer.filled_quantity,
            wants: encode_wants(&offer.wants),
            lot_size: offer.lot_size,
            minimum_fill: offer.minimum_fill,
            expires_at: offer.expires_at.map(Timestamp::from_unix_ms),
            client_reference: offer.client_reference.as_str().to_owned(),
            status: encode_status(offer.status),
            offer_key: (!offer.offer_key.is_empty()).then(|| offer.offer_key.as_str().to_owned()),
        }
    }
}

impl TryFrom<v1::Offer> for Offer {
    type Error = ConversionError;

    fn try_from(offer: v1::Offer) -> Result<Self, ConversionError> {
        Ok(Self {
            offer_id: OfferId(offer.offer_id),
            version: Revision(offer.version),
            member_id: MemberId(offer.member_id),
            give_good: Good(offer.give_good),
            quantity: offer.quantity,
            filled_quantity: offer.filled_quantity,
            wants: decode_wants(offer.wants),
            lot_size: offer.lot_size,
            minimum_fill: offer.minimum_fill,
            expires_at: decode_time("expires_at", offer.expires_at)?,
            client_reference: offer.client_reference.into(),
            status: decode_status(offer.status)?,
            offer_key: offer.offer_key.map(Into::into).unwrap_or_default(),
        })
    }
}

impl From<&OfferChange> for v1::OfferChange {
    fn from(change: &OfferChange) -> Self {
        match change {
            OfferChange::Whole(offer) => {
                let offer = v1::Offer::from(offer);
                Self {
                    offer_id: offer.offer_id,
                    version: offer.version,
                    member_id: Some(offer.member_id),
                    give_good: Some(offer.give_good),
                    quantity: Some(offer.quantity),
                    filled_quantity: offer.filled_quantity,
                    wants: offer.wants,
                    lot_size: Some(offer.lot_size),
                    minimum_fill: Some(offer.minimum_fill),
                    expires_at: offer.expires_at,
                    client_reference: Some(offer.client_reference),
                    status: offer.status,
                    offer_key: offer.offer_key,
                }
            }
            OfferChange::Progress { offer_id, version, filled_quantity, status } => Self {
                offer_id: offer_id.0,
                version: version.0,
                filled_quantity: *filled_quantity,
                status: encode_status(*status),
                ..Self::default()
            },
        }
    }
}

fn encode_fill(fill: &Fill, neighbours: Option<Neighbours>) -> v1::Fill {
    v1::Fill {
        offer_id: fill.offer_id.0,
        version: fill.version.0,
        member_id: fill.member_id.0,
        give_good: fill.give_good.0,
        give_quantity: fill.give_quantity,
        receive_good: fill.receive_good.0,
        receive_quantity: fill.receive_quantity,
        give_to_member_id: neighbours.map(|neighbours| neighbours.give_to.0),
        receive_from_member_id: neighbours.map(|neighbours| neighbours.receive_from.0),
    }
}

impl From<v1::Fill> for Fill {
    fn from(fill: v1::Fill) -> Self {
        Self {
            offer_id: OfferId(fill.offer_id),
            version: Revision(fill.version),
            member_id: MemberId(fill.member_id),
            give_good: Good(fill.give_good),
            give_quantity: fill.give_quantity,
            receive_good: Good(fill.receive_good),
            receive_quantity: fill.receive_quantity,
        }
    }
}

impl From<&MemberFill> for v1::FillRecord {
    fn from(record: &MemberFill) -> Self {
        let v1::Fill {
            offer_id,
            version,
            member_id,
            give_good,
            give_quantity,
            receive_good,
            receive_quantity,
            give_to_member_id,
            receive_from_member_id,
        } = encode_fill(&record.fill, record.neighbours);
        Self {
            revision: record.revision.0,
            proposal_id: record.proposal_id.as_ref().map(ToString::to_string).unwrap_or_default(),
            committed_at: Some(Timestamp::from_unix_ms(record.committed_at)),
            client_reference: String::new(),
            offer_key: None,
            offer_id,
            version,
            member_id,
            give_good,
            give_quantity,
            receive_good,
            receive_quantity,
            give_to_member_id,
            receive_from_member_id,
        }
    }
}

impl TryFrom<v1::FillRecord> for MemberFill {
    type Error = ConversionError;

    fn try_from(record: v1::FillRecord) -> Result<Self, ConversionError> {
        let fill = v1::Fill {
            offer_id: record.offer_id,
            version: record.version,
            member_id: record.member_id,
            give_good: record.give_good,
            give_quantity: record.give_quantity,
            receive_good: record.receive_good,
            receive_quantity: record.receive_quantity,
            ..Default::default()
        };
        let neighbour_ids =
            record.give_to_member_id.map(MemberId).zip(record.receive_from_member_id.map(MemberId));
        Ok(Self {
            neighbours: neighbour_ids.map(|(give_to, receive_from)| Neighbours { give_to, receive_from }),
            fill: fill.into(),
            revision: Revision(record.revision),
            proposal_id: (!record.proposal_id.is_empty()).then(|| record.proposal_id.as_str().into()),
            committed_at: decode_time("committed_at", record.committed_at)?.unwrap_or(0),
        })
    }
}

impl From<&Receipt> for v1::Receipt {
    fn from(receipt: &Receipt) -> Self {
        Self {
            proposal_id: receipt.proposal_id.to_string(),
            revision: receipt.revision.0,
            fills: (receipt.fills.iter().enumerate())
                .map(|(leg_index, fill)| encode_fill(fill, Some(receipt.get_neighbours(leg_index))))
                .collect(),
            solver: receipt.solver.as_str().to_owned(),
            committed_at: Some(Timestamp::from_unix_ms(receipt.committed_at)),
        }
    }
}

impl TryFrom<v1::Receipt> for Receipt {
    type Error = ConversionError;

    fn try_from(receipt: v1::Receipt) -> Result<Self, ConversionError> {
        Ok(Self {
            proposal_id: receipt.proposal_id.as_str().into(),
            solver: receipt.solver.into(),
            revision: Revision(receipt.revision),
            committed_at: decode_time("committed_at", receipt.committed_at)?.unwrap_or(0),
            fills: receipt.fills.into_iter().map(Into::into).collect(),
        })
    }
}
