//! Records the demo's writes, feed and final book for the checker.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use folkring_checker::event::{
    self, Attempt, Event, FeedEvent, Header, Read, RequestKey, SnapshotPage, Transaction,
};
use folkring_checker::{Report, check_events};
use folkring_client::{Client, Feed, Operation, WriteObserver, v1};
use tokio::sync::mpsc;

use crate::cluster::conversion::{decode_columns, decode_result, decode_wants};

pub(super) struct Recorder {
    started_at: Instant,
    feed: Feed,
    events: Vec<Event>,
    attempt_sender: Option<mpsc::UnboundedSender<Attempt>>,
    attempts: mpsc::UnboundedReceiver<Attempt>,
}

impl Recorder {
    pub fn new(admin: &Client) -> Self {
        let (sender, attempts) = mpsc::unbounded_channel();
        Self {
            started_at: Instant::now(),
            feed: admin.follow_feed(Some(0)),
            events: Vec::new(),
            attempt_sender: Some(sender),
            attempts,
        }
    }

    fn get_time_us(&self) -> u64 {
        self.started_at.elapsed().as_micros() as u64
    }

    pub fn create_observer(&self) -> WriteObserver {
        let (sender, started_at) =
            (self.attempt_sender.clone().expect("only check_history takes the sender"), self.started_at);
        Arc::new(move |operation, result, sent_at| {
            let (request_id, operation) = convert_operation(operation);
            let _ = sender.send(Attempt {
                request_key: RequestKey::from_scoped_id(0, request_id.as_bytes()),
                sent_at_us: (sent_at - started_at).as_micros() as u64,
                received_at_us: started_at.elapsed().as_micros() as u64,
                outcome: decode_result(v1::TaggedResult {
                    tag: 0,
                    result: Some(result.clone()),
                    ..Default::default()
                })
                .outcome,
                operation,
            });
        })
    }

    pub async fn record_feed_until(&mut self, end_revision: u64) -> Result<()> {
        while self.feed.position() < Some(end_revision) {
            let frame = self.feed.next_frame().await?;
            let received_at_us = self.get_time_us();
            let mut changes =
                decode_columns(Some(&mut Default::default()), &frame.columns, frame.change_count)?
                    .into_iter()
                    .peekable();
            for revision in frame.after_revision + 1..=frame.last_revision {
                let offers =
                    std::iter::from_fn(|| changes.next_if(|offer| offer.version == revision)).collect();
                self.events.push(Event::Feed(FeedEvent::Transaction(Transaction {
                    subscriber_id: 0,
                    received_at_us,
                    revision,
                    offers,
                })));
            }
        }
        Ok(())
    }

    /// Waits until the observed clients are dropped and their pending writes have results, then checks.
    pub async fn check_history(mut self, admin: &Client) -> Result<Report> {
        self.attempt_sender = None;
        while let Some(attempt) = self.attempts.recv().await {
            self.events.push(Event::Attempt(attempt));
        }
        let sent_at_us = self.get_time_us();
        let add_chunk = |read: &mut Read, chunk: v1::SnapshotChunk| {
            let offers = decode_columns(Some(&mut Default::default()), &chunk.columns, chunk.offer_count);
            read.offers.extend(offers.map_err(|error| folkring_api::ConversionError(error.to_string()))?);
            read.revision = chunk.revision;
            Ok(())
        };
        let read = admin.download_snapshot(Default::default(), Read::default, add_chunk).await?;
        let (received_at_us, snapshot) =
            (self.get_time_us(), Some(SnapshotPage { snapshot_id: 0, is_last: true }));
        self.record_feed_until(read.revision).await?;
        self.events.push(Event::Read(Read {
            sent_at_us,
            received_at_us,
            is_linearizable: true,
            snapshot,
            ..read
        }));
        Ok(check_events(&Header::default(), &self.events))
    }
}

/// Covers the operations and fields that the demo's traders and solvers use.
fn convert_operation(operation: &Operation) -> (&str, event::Operation) {
    match *operation {
        Operation::Post(v1::PostOfferRequest {
            ref request_id,
            member_id,
            give_good,
            quantity,
            ref wants,
            ..
        }) => (
            request_id,
            event::Operation::Post(event::Terms {
                member_id,
                give_good,
                quantity,
                wants: decode_wants(wants),
                ..Default::default()
            }),
        ),
        Operation::Edit(v1::EditOfferRequest { ref request_id, member_id, offer_id, ref wants, .. }) => (
            request_id,
            event::Operation::Edit(event::Edit {
                offer_id,
                member_id,
                wants: Some(decode_wants(wants)),
                ..Default::default()
            }),
        ),
        Operation::Cancel(v1::CancelOfferRequest { ref request_id, member_id, offer_id, .. }) => {
            (request_id, event::Operation::Cancel { offer_id, member_id })
        }
        Operation::Propose(ref proposal) => {
            let convert_leg = |&v1::Leg { offer_id, version, quantity, want_index }| event::Leg {
                offer_id,
                version,
                quantity,
                want_index,
            };
            let legs = proposal.legs.iter().map(convert_leg).collect();
            (
                &proposal.proposal_id,
                event::Operation::Propose { legs, version_check: event::VersionCheck::SameTerms },
            )
        }
        Operation::Put(_) | Operation::Fill(_) | Operation::CancelAll(_) => {
            unreachable!("the demo sends no {operation:?}")
        }
    }
}
