//! Finds the offer that an import of a release without keys has posted for a row, if no listed offer has the row's reference.
//!
//! The owner may have edited that reference, or `fill_retention_ms` may have removed the closed offer. Those imports derived
//! their request ids from the rows, and the cluster keeps such ids forever.

use folkring_book::{OfferId, OfferTerms, RequestId, Revision};
use folkring_client::v1::{self, Reason};
use folkring_client::{Client, Error, Operation, Result};
use xxhash_rust::xxh3::xxh3_128;

/// The later releases' id of a reference's first post, whatever the token's subject, and every release's id of these terms.
fn list_request_ids(terms: &OfferTerms) -> [String; 2] {
    let mut wants =
        Vec::from_iter(terms.wants.iter().map(|want| (want.good.0, want.limit_give, want.limit_receive)));
    wants.sort_unstable();
    let reference = terms.client_reference.as_str();
    let fields = (
        reference,
        terms.give_good.0,
        terms.quantity,
        terms.lot_size,
        terms.minimum_fill,
        terms.expires_at,
        wants,
    );
    let bytes = postcard::to_extend(&fields, Vec::with_capacity(128)).expect("writing to a Vec cannot fail");
    [
        format!("{}{:020x}-1", RequestId::SHARED_PREFIX, xxh3_128(reference.as_bytes()) >> 48),
        format!("csv-{:020x}", xxh3_128(&bytes) >> 48),
    ]
}

/// Returns the offer's id, which is 0 if the request id does not name it. Has no effect: it sends fills of an offer that
/// cannot exist, and the cluster checks the id first and does not store that rejection.
pub(crate) async fn find_imported_offer(client: &Client, terms: &OfferTerms) -> Result<Option<OfferId>> {
    let (member_id, offer_id) = (terms.member_id.0, OfferId::new(Revision(0), terms.member_id.slot()).0);
    for request_id in list_request_ids(terms) {
        let request = v1::FillOfferRequest { request_id, member_id, offer_id, quantity: 1 };
        let result = client.write(Operation::Fill(request)).await;
        match result.reason() {
            Reason::IdConflict => return Ok(Some(OfferId(result.conflicting_offer_id.unwrap_or(0)))),
            Reason::OfferNotFound => {}
            reason => return Err(Error::new(reason, result.message)),
        }
    }
    Ok(None)
}

#[test]
fn request_ids_are_those_of_the_releases_for_any_order_of_the_rows() {
    for goods in [[1, 2], [2, 1]] {
        let build_want =
            |good| folkring_book::Want { good: folkring_book::Good(good), limit_give: 3, limit_receive: 4 };
        let wants = goods.into_iter().map(build_want).collect();
        let terms = OfferTerms { client_reference: "a".into(), quantity: 5, wants, ..OfferTerms::default() };
        assert_eq!(
            list_request_ids(&terms),
            ["folkring-shared:a96faf705af16834e6c6-1", "csv-52e1862147f0cbc88c58"]
        );
    }
}
