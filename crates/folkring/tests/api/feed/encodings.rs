//! The encodings of the gRPC feed and snapshot.

use folkring_api::columns::{compact, decode_changes};
use folkring_api::get_status_reason;
use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Encoding, Reason};
use folkring_book::{Offer, OfferChange};
use folkring_client::{Client, ClientOptions};
use folkring_host::token::Role;
use futures::{TryStreamExt, stream};
use serde_json::{from_value, json};

use crate::support::*;

/// Half of the offers are one member's, so that their chunk is forwarded. The others leave few offers in each range of slots.
async fn post_offers(api: &Api) -> Vec<Offer> {
    let writes = (0..1_000).map(|tag| {
        let member_id = if tag % 2 == 0 { 1 } else { tag };
        let put = create_post(json!({
            "member_id": member_id,
            "give_good": 10 + tag % 3,
            "client_reference": "private",
            "offer_key": format!("key-{tag}"),
        }));
        v1::TaggedWrite { tag, operation: Some(Operation::Put(from_value(put).unwrap())) }
    });
    let batch = v1::WriteBatch { writes: writes.collect(), send_time_us: None };
    let batches = api.create_stub().stream_writes(stream::iter([batch])).await.unwrap().into_inner();
    let results = batches.map_ok(|batch| batch.results).try_concat().await.unwrap().into_iter();
    let mut offers = Vec::from_iter(
        results.map(|tagged| Offer::try_from(*tagged.result.unwrap().offer.unwrap()).unwrap()),
    );
    offers.sort_by_key(|offer| offer.version);
    offers
}

/// Returns the changes in the order of their posts, and asserts that they have `expected_encoding`.
fn decode_all(fields: &[impl AsRef<[u8]>], expected_encoding: Encoding) -> Vec<OfferChange> {
    for first_byte in fields.iter().filter_map(|field| field.as_ref().first()) {
        assert_eq!(*first_byte == compact::FORMAT_BYTE, expected_encoding == Encoding::Compact);
    }
    let mut changes = Vec::from_iter(fields.iter().flat_map(|field| decode_changes(field.as_ref()).unwrap()));
    changes.sort_by_key(OfferChange::offer_id);
    changes
}

#[tokio::test]
async fn every_encoding_has_the_same_offers_with_any_filter_and_token() {
    let cluster = start_cluster(&[]);
    let admin = Api::for_gateway(&cluster, 0);
    let solver = admin.with_token(&cluster.create_token(Role::Solver, "fleet", None).unwrap());
    let offers = post_offers(&admin).await;
    let last_revision = offers.last().unwrap().version.0;
    for encoding in [Encoding::Unspecified, Encoding::Columns, Encoding::Compact] {
        for (api, reference, goods) in [
            (&admin, "private", vec![]),
            (&solver, "", vec![]),
            (&admin, "private", vec![11]),
            (&solver, "", vec![11]),
        ] {
            let matching =
                offers.iter().filter(|offer| goods.is_empty() || goods.contains(&offer.give_good.0));
            let expected = Vec::from_iter(matching.map(|offer| {
                let offer_key = if reference.is_empty() { "".into() } else { offer.offer_key.clone() };
                OfferChange::Whole(Offer { client_reference: reference.into(), offer_key, ..offer.clone() })
            }));
            let request = v1::StreamSnapshotRequest {
                include_client_references: true,
                goods: goods.clone(),
                encoding: encoding.into(),
                ..Default::default()
            };
            let chunks = api.create_stub().stream_snapshot(request).await.unwrap().into_inner();
            let chunks: Vec<_> = chunks.map_ok(|chunk| chunk.columns).try_collect().await.unwrap();
            assert!(decode_all(&chunks, encoding) == expected, "{encoding:?} {reference:?} {goods:?}");
            assert!(chunks.len() <= 3, "small ranges were sent in {} messages", chunks.len());

            let request = v1::StreamFeedRequest {
                after_revision: Some(0),
                include_client_references: true,
                goods: goods.clone(),
                encoding: encoding.into(),
            };
            let mut stream = api.create_stub().stream_feed(request).await.unwrap().into_inner();
            let (mut frames, mut position, mut change_count) = (Vec::new(), 0, 0);
            while position < last_revision {
                let frame = stream.message().await.unwrap().unwrap();
                (position, change_count) = (frame.last_revision, change_count + frame.change_count as usize);
                frames.push(frame.columns);
            }
            assert!(decode_all(&frames, encoding) == expected, "{encoding:?} {reference:?} {goods:?}");
            assert_eq!(change_count, expected.len());
        }
    }
}

#[tokio::test]
async fn client_requests_the_compact_encoding_by_default() {
    let api = Api::for_admin();
    let version = parse_u64(&api.post_offer(json!({}))["version"]);
    let options = ClientOptions::new(vec![api.endpoint.clone()], api.token.clone(), None);
    let client = Client::connect(options).await.unwrap();
    let mut feed = client.follow_feed(Some(version - 1));
    let frames = [feed.next_frame().await.unwrap().columns, feed.next_frame().await.unwrap().columns];
    assert!(!decode_all(&frames, Encoding::Compact).is_empty());
    for (encoding, expected) in
        [(Encoding::Unspecified, Encoding::Compact), (Encoding::Columns, Encoding::Columns)]
    {
        let request = v1::StreamSnapshotRequest { encoding: encoding.into(), ..Default::default() };
        let chunks: Vec<_> =
            client.download_chunks(request).map_ok(|chunk| chunk.columns).try_collect().await.unwrap();
        assert!(!decode_all(&chunks, expected).is_empty());
    }
}

#[tokio::test]
async fn refuses_an_unknown_encoding() {
    let mut stub = Api::for_admin().create_stub();
    let feed_status =
        stub.stream_feed(v1::StreamFeedRequest { encoding: 9, ..Default::default() }).await.unwrap_err();
    let request = v1::StreamSnapshotRequest { encoding: 9, ..Default::default() };
    for status in [feed_status, stub.stream_snapshot(request).await.unwrap_err()] {
        assert_eq!(get_status_reason(&status), Some(Reason::InvalidArgument));
        assert!(status.message().contains("encoding 9"), "{status}");
    }
}
