//! Gives each of several generators its replica of a book that an earlier run loaded.
//!
//! A whole snapshot for each would cost the cluster the size of the book times the number of generators.
//! Instead each downloads the slots that it verifies, and sends every offer to the generator that retains it,
//! or to all if it is hot. Replicas therefore stay independent of shard placement.

use anyhow::{Result, ensure};
use folkring_checker::event::{OfferState, Partition, Read, SnapshotPage};
use tokio::runtime::Runtime;

use super::coordination::Generators;
use super::exchange::Message;
use super::snapshots::{SnapshotEvent, SnapshotRecorder, SnapshotRequest, download_snapshot};
use crate::generator::Context;
use crate::history_file::History;
use crate::system::{Reader, SnapshotChunk, System};

const OFFERS_PER_MESSAGE: usize = 8192;

pub(super) struct SharedDownload<'a> {
    pub context: &'a Context,
    pub generators: &'a Generators,
    pub system: &'a dyn System,
    pub runtime: &'a Runtime,
    pub reader: Reader,
    pub partition: Partition,
}

impl SharedDownload<'_> {
    /// Returns the revision of the book and its number of synthetic offers. Hot offers reach `handle_chunk` in
    /// the same order on every generator, so that all resolve two claims of one rank alike.
    pub fn download_replica(
        &self,
        history: &mut History,
        mut handle_chunk: impl FnMut(&SnapshotChunk),
    ) -> Result<(u64, u64)> {
        let mut recorder = SnapshotRecorder::new(history, &self.context.clock);
        let (mut revision, mut chunks) = self.download_partition(None)?;
        let agreed_revision = self.generators.agree_on_maximum(revision)?;
        if revision != agreed_revision {
            (revision, chunks) = self.download_partition(Some(agreed_revision))?;
            ensure!(
                revision == agreed_revision,
                "a snapshot has revision {revision}; expected {agreed_revision}"
            );
        }
        let (messages, offer_count) = self.address_offers(&chunks)?;
        chunks.into_iter().for_each(|chunk| recorder.record_event(SnapshotEvent::Chunk(chunk)));
        recorder.finish(revision);
        let offer_count = self.generators.agree_on_sum(offer_count)?;
        if offer_count == 0 {
            return Ok((revision, 0));
        }

        self.context
            .options
            .print_progress(format_args!("exchanging {offer_count} offers between the generators"));
        for message in self.generators.open_exchange()?.deliver_messages(messages)? {
            let chunk = SnapshotChunk { revision, offers: postcard::from_bytes(&message.payload)? };
            handle_chunk(&chunk);
            // The check needs the initial state of each offer that a request may name.
            history.record_read(&Read {
                received_at_us: self.context.clock.get_time_us(),
                revision,
                offers: chunk.offers,
                snapshot: Some(SnapshotPage { snapshot_id: 0, is_last: false }),
                ..Read::default()
            });
        }
        Ok((revision, offer_count))
    }

    fn download_partition(&self, revision: Option<u64>) -> Result<(u64, Vec<SnapshotChunk>)> {
        let mut chunks = Vec::new();
        let request = SnapshotRequest::Part { partition: self.partition, revision };
        let download = download_snapshot(self.system, self.reader, request, |event| match event {
            SnapshotEvent::Chunk(mut chunk) => {
                chunk.offers.shrink_to_fit();
                chunks.push(chunk);
            }
            SnapshotEvent::Restart => chunks.clear(),
        });
        let revision = self.runtime.block_on(download)?;
        Ok((revision, chunks))
    }

    /// Returns the messages for the synthetic offers in `chunks`, and the number of those offers.
    fn address_offers(&self, chunks: &[SnapshotChunk]) -> Result<(Vec<Message>, u64)> {
        let Context { options, market, .. } = self.context;
        let (mut hot_offers, mut offer_count) = (Vec::new(), 0);
        let mut retained_offers: Vec<Vec<&OfferState>> = vec![Vec::new(); options.generator_count];
        for offer in chunks.iter().flat_map(|chunk| &chunk.offers) {
            let change = market.parse_offer(offer);
            offer_count += u64::from(change.template.is_some());
            let generator_index =
                self.context.find_worker(offer.offer_id) / self.context.list_local_workers().len();
            if change.claims_hot_rank() {
                hot_offers.push(offer);
            } else if let (Some(_), Some(offers)) =
                (change.template, retained_offers.get_mut(generator_index))
            {
                offers.push(offer);
            }
        }
        let mut messages = Vec::new();
        for (destination, offers) in (0..).map(Some).zip(retained_offers).chain([(None, hot_offers)]) {
            for offers in offers.chunks(OFFERS_PER_MESSAGE) {
                let payload = postcard::to_stdvec(offers)?.into();
                messages.push(Message { source: options.generator_index, destination, payload });
            }
        }
        Ok((messages, offer_count))
    }
}
