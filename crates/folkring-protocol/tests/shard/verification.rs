//! Compares everything that replicas answer with the model.

use folkring_book::store::StoredOffer;
use folkring_book::{Effect, MemberId, OfferStatus, Revision, SLOT_COUNT, Slot};
use folkring_wire::codec::{append_value, decode_values};
use folkring_wire::query::{
    FillSelection, OfferSelection, Order, Scan, ScanCursor, ScanItems, ScanTable, ShardQuery, ShardReply,
};
use folkring_wire::validation::{Answer, BatchName, Check, ValidationPart};
use folkring_wire::{Message, NodeId};

use crate::cluster::{Cluster, create_settings};
use crate::generator::Model;

impl Cluster {
    pub fn get_model(&self) -> Model {
        self.generator.model.clone().unwrap()
    }

    pub fn get_revision(&self) -> Revision {
        self.generator.position.revision
    }

    pub fn find_replica(&self, slot: Slot, rank: usize) -> NodeId {
        self.map.get_replicas(self.map.get_slot_owner(slot))[rank]
    }

    pub fn send_checks(&mut self, replica: NodeId, checks: &[Check]) -> Option<Vec<Answer>> {
        let mut encoded = Vec::new();
        checks.iter().for_each(|check| append_value(&mut encoded, check));
        let parts = vec![ValidationPart {
            replica,
            min_revision: self.get_revision(),
            checks: encoded.into(),
            want_limits: Vec::new(),
        }];
        let round = BatchName { proxy: NodeId(0), incarnation: 0, sequence: 0 };
        let Message::Validated { replies, .. } =
            self.call_replica(replica, Message::Validate { round, parts })
        else {
            panic!("expected Validated");
        };
        Some(decode_values(replies[0].answers.as_ref()?).collect())
    }

    /// Repeats each check while it waits for the disk.
    pub fn validate_checks(&mut self, replica: NodeId, checks: &[Check]) -> Option<Vec<Answer>> {
        (0..10)
            .map(|_| {
                if self.archive.is_some() {
                    self.finish_archive_reads(replica);
                }
                self.send_checks(replica, checks)
            })
            .find(|answers| answers.as_ref().is_none_or(|answers| !answers.contains(&Answer::Loading)))
            .expect("a check is still loading after 10 attempts")
    }

    pub fn query_replica(&mut self, replica: NodeId, revision: Revision, query: ShardQuery) -> ShardReply {
        match self.call_replica(
            replica,
            Message::Query {
                tag: 0,
                generation: Default::default(),
                may_read_archive: true,
                revision,
                query,
            },
        ) {
            Message::QueryReply { reply, .. } => reply,
            message => panic!("expected QueryReply, received {message:?}"),
        }
    }

    /// Returns the pages of a whole scan, each from the owner's replica of `rank`.
    pub fn scan_table(&mut self, rank: usize, revision: Revision, table: ScanTable) -> Vec<ScanItems> {
        let (mut scan, mut pages) = (Scan::new(table, 7), Vec::new());
        while scan.cursor.slot < scan.end_slot {
            let reply = self.query_replica(
                self.find_replica(scan.cursor.slot, rank),
                revision,
                ShardQuery::Scan(scan),
            );
            let ShardReply::Scan { items, next_cursor } = reply else {
                panic!("{scan:?} returned {reply:?}")
            };
            assert!(next_cursor > scan.cursor);
            scan.cursor = next_cursor;
            pages.push(items);
        }
        pages
    }

    fn assert_scans(&mut self, model: &Model, rank: usize, revision: Revision, member_id: Option<MemberId>) {
        let (mut offers, mut fills) = (Vec::new(), Vec::new());
        for table in [
            member_id.map_or(ScanTable::Offers, |member_id| ScanTable::MemberOffers(member_id.into())),
            member_id.map_or(ScanTable::Fills { fill_horizon: 0 }, |member_id| {
                ScanTable::MemberFills(member_id.into())
            }),
        ] {
            for page in self.scan_table(rank, revision, table) {
                match page {
                    ScanItems::Offers(page) => offers.extend(page),
                    ScanItems::Fills(page) => fills.extend(page),
                    _ => panic!("{table:?} returned encoded chunks"),
                }
            }
        }
        let is_selected = |other| member_id.is_none_or(|member_id| member_id == other);
        let mut expected: Vec<_> = model
            .list_offers_at(revision)
            .filter(|offer| offer.state.is_open())
            .map(StoredOffer::into_offer)
            .collect();
        expected.retain(|offer| is_selected(offer.member_id));
        expected.sort_by_key(|offer| offer.offer_id.slot());
        assert_eq!(offers, expected);
        let mut expected = model.fills.clone();
        expected.retain(|entry| entry.revision <= revision && is_selected(entry.fill.member_id));
        expected.sort_by_key(|entry| (entry.fill.member_id.slot(), entry.fill.member_id));
        if self.archive.is_some() {
            // The fills of one member stay in order.
            for slot_fills in
                fills.chunk_by_mut(|left, right| left.fill.offer_id.slot() == right.fill.offer_id.slot())
            {
                slot_fills.sort_by_key(|entry| entry.fill.member_id);
            }
        }
        assert_eq!(fills, expected);
    }

    fn assert_member_selections(
        &mut self,
        model: &Model,
        rank: usize,
        revision: Revision,
        member_id: MemberId,
    ) {
        let offers = model.list_offers_at(revision).map(StoredOffer::into_offer);
        let mut offers = Vec::from_iter(offers.filter(|offer| offer.member_id == member_id));
        let mut fills = model.fills.clone();
        fills.retain(|entry| entry.revision <= revision && entry.fill.member_id == member_id);
        let mut bounds = vec![(Revision(0), 0..u64::MAX)];
        if let [Some(first), Some(second)] = [1, 2].map(|index| fills.get(index * fills.len() / 3)) {
            bounds.extend([
                (first.revision, 0..second.committed_at + 1),
                (Revision(0), first.committed_at..second.committed_at),
            ]);
        }
        for order in [Order::OldestFirst, Order::NewestFirst] {
            for includes_closed in [false, true] {
                let table = ScanTable::MemberOffers(OfferSelection {
                    member_id,
                    order,
                    includes_closed,
                    is_closed_in_slot: false,
                });
                let mut expected =
                    offers.iter().filter(|offer| includes_closed || offer.status == OfferStatus::Open);
                for page in self.scan_table(rank, revision, table) {
                    let ScanItems::Offers(page) = page else { panic!("{table:?} returned no offers") };
                    assert!(
                        page.len() <= 7 && page.iter().eq(expected.by_ref().take(page.len())),
                        "{table:?}"
                    );
                }
                assert_eq!(expected.next(), None, "{table:?}");
            }
            for &(after_revision, ref times) in &bounds {
                let table = ScanTable::MemberFills(FillSelection {
                    member_id,
                    order,
                    after_revision,
                    start_time: times.start,
                    end_time: times.end,
                });
                let mut expected = fills
                    .iter()
                    .filter(|entry| entry.revision > after_revision && times.contains(&entry.committed_at));
                for page in self.scan_table(rank, revision, table) {
                    let ScanItems::Fills(page) = page else { panic!("{table:?} returned no fills") };
                    assert!(
                        page.len() <= 7 && page.iter().eq(expected.by_ref().take(page.len())),
                        "{table:?}"
                    );
                }
                assert_eq!(expected.next(), None, "{table:?}");
            }
            offers.reverse();
            fills.reverse();
        }
    }

    fn assert_lookups(&mut self, model: &Model, replica: NodeId, slots: &[Slot], revision: Revision) {
        let is_owned = |slot| slots.binary_search(&slot).is_ok();
        let offer_ids = model.versions.keys().copied().filter(|offer_id| is_owned(offer_id.slot())).collect();
        let expected = model.list_offers_at(revision).filter(|offer| is_owned(offer.offer_id.slot()));
        let expected = ShardReply::Offers(expected.map(StoredOffer::into_offer).collect());
        // A search of the archive takes several attempts.
        let query = ShardQuery::Offers(offer_ids);
        let mut replies = (0..if self.archive.is_some() { 100 } else { 1 })
            .map(|_| self.query_replica(replica, revision, query.clone()));
        assert_eq!(replies.find(|reply| *reply != ShardReply::Unavailable), Some(expected));

        let (mut effects, mut after_revision) = (Vec::new(), Revision(0));
        while after_revision < revision {
            let query = ShardQuery::Receipts {
                slots: slots.iter().copied().collect(),
                after_revision,
                limit: 5,
                includes_owner_fills: true,
            };
            let ShardReply::Receipts { receipts, owner_fills, last_revision } =
                self.query_replica(replica, revision, query)
            else {
                panic!("expected receipts");
            };
            effects.extend(receipts.into_iter().map(Effect::Receipt));
            let expected = model.fills.iter().filter(|entry| {
                entry.proposal_id.is_none()
                    && is_owned(entry.fill.offer_id.slot())
                    && (after_revision.next()..=last_revision).contains(&entry.revision)
            });
            assert_eq!(owner_fills, Vec::from_iter(expected.cloned()));
            after_revision = last_revision;
        }
        let results =
            model.results.iter().filter(|(key, stored)| is_owned(key.slot) && stored.revision <= revision);
        let expected = results.map(|(_, stored)| stored.result.clone().unwrap());
        assert_eq!(
            effects,
            expected.filter(|effect| matches!(effect, Effect::Receipt(_))).collect::<Vec<_>>()
        );
    }

    fn assert_validation(&mut self, model: &Model, replica: NodeId, slots: &[Slot]) {
        let mut cases = Vec::new();
        for (key, result) in &model.results {
            cases.push((Check::Id(*key), Answer::IdFound(Box::new(result.clone()))));
            cases.push((Check::Id(self.generator.generate_key(key.slot)), Answer::IdAbsent));
        }
        let (member_id, mut open_offers) = (MemberId(3), Vec::new());
        for StoredOffer { offer_id, state, identity, wants } in model.list_offers_at(self.get_revision()) {
            open_offers
                .extend((state.is_open() && identity.member_id == member_id).then_some((offer_id, state)));
            cases.push((Check::Offer(offer_id), Answer::Offer { state, identity, wants, closed_at: 0 }));
            let offer_id = folkring_book::OfferId(offer_id.0 ^ 1);
            cases.push((Check::Leg { offer_id, want_index: 0 }, Answer::OfferMissing));
        }
        cases.push((Check::OpenOffers { member_id, limit: u32::MAX }, Answer::OpenOffers(open_offers)));
        let checks: Vec<_> = cases.iter().map(|case| case.0).collect();
        let answers = self.validate_checks(replica, &checks).expect("the replica is healthy");
        assert_eq!(answers.len(), cases.len());
        for ((check, expected), answer) in cases.into_iter().zip(answers) {
            let is_owned = slots.binary_search(&check.slot()).is_ok();
            assert_eq!(answer, if is_owned { expected } else { Answer::SlotNotOwned }, "{check:?}");
        }
    }

    /// Checks each shard's replica of `rank`: queries at `revision`, and validation of the current state.
    pub fn assert_matches_model(&mut self, rank: usize, revision: Revision) {
        let model = self.get_model();
        self.assert_scans(&model, rank, revision, None);
        self.assert_scans(&model, rank, revision, Some(MemberId(3)));
        self.assert_member_selections(&model, rank, revision, MemberId(3));
        for shard in self.map.clone().shards.iter() {
            let replica = shard.replicas[rank];
            let slots: Vec<_> = (0..SLOT_COUNT as u16)
                .map(Slot)
                .filter(|&slot| self.find_replica(slot, rank) == replica)
                .collect();
            self.assert_lookups(&model, replica, &slots, revision);
            self.assert_validation(&model, replica, &slots);
        }
        assert_eq!(self.count_events("shard_invariant_violations"), 0);
    }

    pub fn assert_all_current(&mut self) {
        self.wait_until_durable();
        (0..3).for_each(|rank| self.assert_matches_model(rank, self.get_revision()));
    }
}

impl Model {
    fn list_offers_at(&self, revision: Revision) -> impl Iterator<Item = StoredOffer> {
        let is_visible = move |offer: &&StoredOffer| offer.state.version <= revision;
        self.versions.values().filter_map(move |versions| versions.iter().rfind(is_visible).cloned())
    }
}

#[test]
fn answers_match_the_model_across_flushes_compactions_and_checkpoints() {
    let mut cluster = Cluster::with_history(1, create_settings());
    for _ in 0..3 {
        cluster.run_for(2_000);
        let revision = cluster.get_revision();
        cluster.commit_transactions(300);
        cluster.assert_all_current();
        cluster.assert_matches_model(0, revision);
    }
    for name in ["shard_checkpoints", "shard_history_compactions", "shard_validation_disk_reads"] {
        assert!(cluster.count_events(name) > 0, "{name}");
    }
}

#[test]
fn arbitrary_cursor_advances_the_scan() {
    let mut cluster = Cluster::with_history(2, create_settings());
    for table in [
        ScanTable::Offers,
        ScanTable::Fills { fill_horizon: 0 },
        ScanTable::Backup,
        ScanTable::MemberFills(MemberId(3).into()),
    ] {
        for key in [(0, u64::MAX), (u64::MAX, 0), (u64::MAX, u64::MAX)] {
            let cursor = ScanCursor { slot: MemberId(3).slot(), key };
            let query = ShardQuery::Scan(Scan { cursor, ..Scan::new(table, 0) });
            let reply =
                cluster.query_replica(cluster.find_replica(cursor.slot, 0), cluster.get_revision(), query);
            assert!(
                matches!(reply, ShardReply::Scan { next_cursor, .. } if next_cursor > cursor),
                "{reply:?}"
            );
        }
    }
}

#[test]
fn stalled_disk_read_delays_only_its_own_check() {
    let mut cluster = Cluster::with_history(3, create_settings());
    let offer_id = cluster.generator.open_offers.iter().map(|offer| offer.offer_id).min().unwrap();
    let checks = [Check::Offer(folkring_book::OfferId(offer_id.0 ^ 1)), Check::Offer(offer_id)];
    let replica = cluster.find_replica(offer_id.slot(), 0);
    cluster.stalled_lane = Some(folkring_role::DiskLane::Read);
    let answers = cluster.send_checks(replica, &checks).unwrap();
    assert!(matches!(answers[..], [Answer::Loading, Answer::Offer { .. }]));
    // A read that hangs makes the proxy use another replica.
    cluster.run_for(1_100);
    assert_eq!(cluster.send_checks(replica, &checks), None);
    cluster.stalled_lane = None;
    assert_eq!(cluster.validate_checks(replica, &checks).unwrap()[0], Answer::OfferMissing);
}
