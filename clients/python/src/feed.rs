//! Binds the change feed and a member's stream. Their events have the JSON form of the server-sent events.

use std::sync::Arc;

use folkring_api::columns::decode_changes;
use folkring_api::{ChangeEvent, convert_event_to_json};
use folkring_book::{Offer, OfferChange, Revision};
use folkring_client::{Feed, MemberEvents};
use pyo3::prelude::*;
use tokio::sync::Mutex;

use crate::call::Call;
use crate::connection::encode_json;
use crate::fork::ProcessBound;

#[pyclass(frozen)]
pub struct ChangeFeed(pub ProcessBound<Arc<Mutex<Feed>>>);

fn get_revision(change: &OfferChange) -> Revision {
    let (OfferChange::Whole(Offer { version, .. }) | OfferChange::Progress { version, .. }) = change;
    *version
}

#[pymethods]
impl ChangeFeed {
    /// Yields the events of the next frame. The last one has the frame's last revision.
    fn wait_for_events(&self) -> PyResult<Call> {
        let feed = self.0.get()?.clone();
        Ok(Call::new(async move {
            let mut feed = feed.lock().await;
            let frame = loop {
                match feed.next_frame().await {
                    Err(error) if error.is_outage() => {}
                    result => break result?,
                }
            };
            let (changes, last_revision) = (decode_changes(&frame.columns)?, Revision(frame.last_revision));
            let mut events: Vec<_> = changes
                .chunk_by(|left, right| get_revision(left) == get_revision(right))
                .map(|offers| ChangeEvent {
                    revision: get_revision(&offers[0]),
                    offers: offers.iter().collect(),
                })
                .collect();
            if events.last().is_none_or(|event| event.revision < last_revision) {
                events.push(ChangeEvent { revision: last_revision, offers: Vec::new() });
            }
            encode_json(events)
        }))
    }
}

#[pyclass(frozen)]
pub struct MemberFeed(pub ProcessBound<Arc<Mutex<MemberEvents>>>);

#[pymethods]
impl MemberFeed {
    /// Yields a list of one event.
    fn wait_for_events(&self) -> PyResult<Call> {
        let events = self.0.get()?.clone();
        Ok(Call::new(async move {
            let mut events = events.lock().await;
            loop {
                match events.next_event().await {
                    Err(error) if error.is_outage() => {}
                    result => return encode_json([convert_event_to_json(&result?)]),
                }
            }
        }))
    }
}
