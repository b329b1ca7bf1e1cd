//! The JSON form of `v1::ChangeEvent`. The generated serializer would write `"wants": []` for a fill, and a client
//! that merges each change into its copy of the offer would lose the alternatives.

use std::fmt::Display;

use folkring_book::{OfferChange, OfferId, Revision};
use serde::{Serialize, Serializer};

use crate::v1;

#[derive(Serialize)]
pub struct ChangeEvent<'a> {
    #[serde(serialize_with = "serialize_as_string")]
    pub revision: Revision,
    #[serde(serialize_with = "serialize_changes")]
    pub offers: Vec<&'a OfferChange>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ChangeFields {
    Whole(v1::Offer),
    Progress {
        #[serde(serialize_with = "serialize_as_string")]
        offer_id: OfferId,
        #[serde(serialize_with = "serialize_as_string")]
        version: Revision,
        #[serde(serialize_with = "serialize_as_string")]
        filled_quantity: u64,
        status: v1::OfferStatus,
    },
}

fn serialize_as_string<S: Serializer>(value: &impl Display, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(value)
}

fn serialize_changes<S: Serializer>(changes: &[&OfferChange], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(changes.iter().map(|change| match **change {
        OfferChange::Whole(ref offer) => ChangeFields::Whole(offer.into()),
        OfferChange::Progress { offer_id, version, filled_quantity, status } => {
            ChangeFields::Progress { offer_id, version, filled_quantity, status: status.into() }
        }
    }))
}

/// Returns a member's event in the JSON form of a server-sent event.
pub fn convert_event_to_json(event: &v1::ChangeEvent) -> serde_json::Value {
    let mut json = serde_json::to_value(event).expect("events hold only valid enum values and times");
    for offer in json["offers"].as_array_mut().into_iter().flatten().filter_map(|offer| offer.as_object_mut())
    {
        offer.retain(|name, value| name != "wants" || value.as_array().is_none_or(|wants| !wants.is_empty()));
    }
    json
}
