//! Writes the JSON of a page of offers, which bounds the rate of a download over HTTP.
//!
//! The generated serializer allocates a string for each 64-bit integer, and scans each name for characters to escape.
//! This module writes the same bytes several times faster; see `journal/compact-feed.md`.

use std::io::{Result, Write};

use folkring_api::v1;
use serde::Serialize;

#[inline(always)]
fn append_number(text: &mut Vec<u8>, prefix: &str, value: impl itoa::Integer) {
    text.extend_from_slice(prefix.as_bytes());
    text.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
}

fn append_value(text: &mut Vec<u8>, prefix: &str, value: &impl Serialize) -> Result<()> {
    text.extend_from_slice(prefix.as_bytes());
    Ok(serde_json::to_writer(text, value)?)
}

fn append_offer(text: &mut Vec<u8>, offer: &v1::Offer) -> Result<()> {
    // A new field of the schema must not compile until it is written here.
    let &v1::Offer {
        offer_id,
        version,
        member_id,
        give_good,
        quantity,
        filled_quantity,
        ref wants,
        lot_size,
        minimum_fill,
        ref expires_at,
        ref client_reference,
        status: _,
        ref offer_key,
    } = offer;
    append_number(text, r#"{"offer_id":""#, offer_id);
    append_number(text, r#"","version":""#, version);
    append_number(text, r#"","member_id":""#, member_id);
    append_number(text, r#"","give_good":"#, give_good);
    append_number(text, r#","quantity":""#, quantity);
    append_number(text, r#"","filled_quantity":""#, filled_quantity);
    text.extend_from_slice(br#"","wants":["#);
    for (index, &v1::Want { good, limit_give, limit_receive }) in wants.iter().enumerate() {
        text.extend((index > 0).then_some(b','));
        append_number(text, r#"{"good":"#, good);
        append_number(text, r#","limit_give":""#, limit_give);
        append_number(text, r#"","limit_receive":""#, limit_receive);
        text.extend_from_slice(br#""}"#);
    }
    append_number(text, r#"],"lot_size":""#, lot_size);
    append_number(text, r#"","minimum_fill":""#, minimum_fill);
    text.push(b'"');
    expires_at.iter().try_for_each(|time| append_value(text, r#","expires_at":"#, time))?;
    append_value(text, r#","client_reference":"#, client_reference)?;
    append_value(text, r#","status":"#, &offer.status())?;
    offer_key.iter().try_for_each(|key| append_value(text, r#","offer_key":"#, key))?;
    text.push(b'}');
    Ok(())
}

pub fn write_offer_page(output: &mut impl Write, page: &v1::OfferPage) -> Result<()> {
    let v1::OfferPage { revision, offers, next_page_token, omits_expired_history } = page;
    let text = &mut Vec::new();
    append_number(text, r#"{"revision":""#, *revision);
    text.extend_from_slice(br#"","offers":["#);
    for (index, offer) in offers.iter().enumerate() {
        text.extend((index > 0).then_some(b','));
        append_offer(text, offer)?;
        output.write_all(text)?;
        text.clear();
    }
    append_value(text, r#"],"next_page_token":"#, next_page_token)?;
    omits_expired_history
        .iter()
        .try_for_each(|flag| append_value(text, r#","omits_expired_history":"#, flag))?;
    text.push(b'}');
    output.write_all(text)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn writes_the_bytes_of_the_generated_serializer() {
        let whole_offer = json!({
            "offer_id": u64::MAX, "version": 2, "member_id": 3, "give_good": u32::MAX, "quantity": 5, "filled_quantity": 6,
            "wants": [{ "good": 7, "limit_give": 8, "limit_receive": 9 }, { "good": 10 }],
            "lot_size": 11, "minimum_fill": 12, "expires_at": "2030-01-02T03:04:05.678Z",
            "client_reference": "\"é\\\n\u{1}", "status": "EXPIRED", "offer_key": "</\">",
        });
        for page in [
            json!({}),
            json!({ "revision": 1, "offers": [whole_offer, {}], "next_page_token": "\"", "omits_expired_history": false }),
        ] {
            let (page, mut text) = (serde_json::from_value(page).unwrap(), Vec::new());
            write_offer_page(&mut text, &page).unwrap();
            assert_eq!(String::from_utf8(text).unwrap(), serde_json::to_string(&page).unwrap());
        }
    }
}
