//! Reads. A scan continues page by page, each page on a random gateway.

use folkring_checker::event::{self, Event};
use folkring_gateway::{ReadError, ReadRequest, ReadResponse};
use folkring_wire::NodeId;
use folkring_wire::query::{Scan, ScanItems, ScanTable};

use super::{Clients, Purpose};
use crate::{Cluster, Microseconds, cluster::Input, history::convert_offer, trace};

pub struct PendingRead {
    read_id: u64,
    request: ReadRequest,
    sent_at: Microseconds,
    earlier_items: Option<ScanItems>,
}

/// The result of a scan holds the items of all its pages.
pub struct CompletedRead {
    pub read_id: u64,
    pub request: ReadRequest,
    pub sent_at: Microseconds,
    pub received_at: Microseconds,
    pub result: Result<ReadResponse, ReadError>,
}

impl Clients {
    /// Returns the `read_id` of the eventual [`CompletedRead`]. A read is not retried.
    pub fn submit_read(
        &mut self,
        cluster: &mut Cluster,
        request: ReadRequest,
        gateway: Option<NodeId>,
    ) -> u64 {
        let read_id = self.ticket_count;
        trace!(cluster, "client: read {read_id}: {request:?}");
        let read =
            PendingRead { read_id, request: request.clone(), sent_at: cluster.now, earlier_items: None };
        self.call_gateway(cluster, gateway, Purpose::Read(read), |ticket| Input::Read(ticket, request));
        read_id
    }

    pub fn get_read_result(&self, read_id: u64) -> Option<&Result<ReadResponse, ReadError>> {
        self.reads.iter().rfind(|read| read.read_id == read_id).map(|read| &read.result)
    }

    pub(super) fn handle_read_result(
        &mut self,
        cluster: &mut Cluster,
        mut read: PendingRead,
        mut result: Result<ReadResponse, ReadError>,
    ) {
        trace!(cluster, "client: read {} result: {result:?}", read.read_id);
        if let (ReadRequest::Scan { scan, .. }, &Err(ReadError::FillsExpired { fill_horizon, .. })) =
            (&mut read.request, &result)
            && read.earlier_items.is_none()
        {
            scan.table = ScanTable::Fills { fill_horizon };
            let request = read.request.clone();
            self.call_gateway(cluster, None, Purpose::Read(read), |ticket| Input::Read(ticket, request));
            return;
        }
        if let (ReadRequest::Scan { scan, .. }, Ok(ReadResponse::Scan { revision, items, next_cursor })) =
            (&read.request, &mut result)
        {
            match (read.earlier_items.take(), &mut *items) {
                (Some(ScanItems::Offers(earlier)), ScanItems::Offers(offers)) => {
                    drop(offers.splice(..0, earlier))
                }
                (Some(ScanItems::Fills(earlier)), ScanItems::Fills(fills)) => {
                    drop(fills.splice(..0, earlier))
                }
                (Some(ScanItems::OfferColumns(earlier)), ScanItems::OfferColumns(chunks)) => {
                    drop(chunks.splice(..0, earlier))
                }
                _ => {}
            }
            if let Some(cursor) = *next_cursor {
                let request = ReadRequest::Scan { scan: Scan { cursor, ..*scan }, revision: Some(*revision) };
                read.earlier_items = Some(items.clone());
                self.call_gateway(cluster, None, Purpose::Read(read), |ticket| Input::Read(ticket, request));
                return;
            }
        }
        self.events
            .extend(result.as_ref().ok().and_then(|response| convert_read(&read, response, cluster.now)));
        self.reads.push(CompletedRead {
            received_at: cluster.now,
            read_id: read.read_id,
            request: read.request,
            sent_at: read.sent_at,
            result,
        });
    }
}

/// Returns an event for the kinds of read that the checker verifies.
fn convert_read(read: &PendingRead, response: &ReadResponse, now: Microseconds) -> Option<Event> {
    let mut event = event::Read { sent_at_us: read.sent_at, received_at_us: now, ..Default::default() };
    let (requested_revision, revision, offers) = match (&read.request, response) {
        (
            ReadRequest::Offers { offer_ids, revision: requested },
            ReadResponse::Offers { revision, offers },
        ) => {
            let missing_ids = offer_ids.iter().filter(|&&id| offers.iter().all(|offer| offer.offer_id != id));
            event.missing_offer_ids = missing_ids.map(|offer_id| offer_id.0).collect();
            (*requested, revision, &offers[..])
        }
        (
            ReadRequest::Scan { scan: Scan { table: ScanTable::Offers, .. }, revision: requested },
            ReadResponse::Scan { revision, items: ScanItems::Offers(offers), .. },
        ) => {
            event.snapshot = Some(event::SnapshotPage { snapshot_id: read.read_id, is_last: true });
            (*requested, revision, &offers[..])
        }
        (ReadRequest::Revision, ReadResponse::Revision(revision)) => (None, revision, &[][..]),
        _ => return None,
    };
    assert!(
        requested_revision.is_none_or(|requested| requested == *revision),
        "a read has another revision than requested"
    );
    (event.revision, event.is_linearizable) = (revision.0, requested_revision.is_none());
    event.offers = offers.iter().map(convert_offer).collect();
    Some(Event::Read(event))
}
