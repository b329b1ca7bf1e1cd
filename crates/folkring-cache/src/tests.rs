use folkring_book::*;
use folkring_role::Action;
use folkring_test_support::build_context;
use folkring_wire::batch::{Change, Detail, LogGeneration, LoggedTerms, RequestDigest, TransactionWriter};
use folkring_wire::codec::encode_value;
use folkring_wire::map::{LogSource, RelayTier};
use folkring_wire::stream::{PublisherMessage, SubscriberMessage};
use folkring_wire::validation::{CachePage, append_page_offer};
use folkring_wire::{Message, Role};

use super::*;

const TIME_S: u64 = 1_000;
const START: Position = Position { index: 5, revision: Revision(10), hash: 0 };
/// Posted at revision 1 in slot 0.
const OFFER_ID: OfferId = OfferId(SLOT_COUNT as u64);

fn create_cache(max_bytes: usize, settings: Settings) -> Cache {
    let context = build_context(Role::Proxy, settings);
    Cache::new(ALL_SLOTS, START, context.map(), &context.settings, max_bytes)
}

fn build_key(number: u64, time_s: u64) -> RequestKey {
    RequestKey { high: 0, low: number, slot: Slot(0), time_s: Some(time_s) }
}

fn build_page() -> CachePage {
    let state =
        OfferState { version: Revision(1), terms_version: Revision(1), quantity: 9, ..Default::default() };
    let mut offers = Vec::new();
    append_page_offer(
        &mut offers,
        (OFFER_ID, state, &encode_value(&(OfferIdentity::default(), Wants::new()))),
    );
    CachePage { offers: offers.into(), served_slots: [Slot(0)].into_iter().collect(), ..Default::default() }
}

fn warm_cache(cache: &mut Cache, page: &CachePage) {
    let cursor = cache.begin_page().unwrap();
    assert!(cache.install_page(cursor, page, cache.position(), TIME_S * 1_000));
}

/// The next batch, with one transaction under `key`. Unless that is a rejection, it cancels or edits `OFFER_ID`.
fn build_batch(cache: &Cache, key: RequestKey, detail: Detail) -> CommittedBatch {
    let previous = cache.position();
    let position = Position { index: previous.index + 1, revision: previous.revision.next(), hash: 1 };
    let status = if let Detail::Terms(_) = detail { OfferStatus::Open } else { OfferStatus::Cancelled };
    let change = Change {
        offer_id: OFFER_ID,
        previous_version: Revision(1),
        quantity: 9,
        filled_quantity: 0,
        fill_quantity: 0,
        status,
    };
    let changes = (!matches!(detail, Detail::Rejection(_))).then_some(change);
    let (mut writer, request) = (TransactionWriter::default(), RequestDigest { key, body_hash: 0 }.into());
    writer.append_fields(position.revision, TIME_S, Some(&request), changes.into_iter(), &detail);
    let log_time = cache.log_time().max(TIME_S * 1_000);
    CommittedBatch { previous, position, log_time, control: None, transactions: writer.into_bytes() }
}

fn build_rejection_batch(cache: &Cache, key: RequestKey) -> CommittedBatch {
    build_batch(cache, key, Detail::Rejection(Rejection::new(RejectionCause::OfferNotFound).into()))
}

fn is_absent(cache: &Cache, key: RequestKey) -> bool {
    cache.answer_check(Check::Id(key)) == Some(Answer::IdAbsent)
}

#[test]
fn id_is_absent_only_if_every_committed_id_of_its_time_is_known() {
    let (mut cache, mut page) = (create_cache(1 << 20, Settings::default()), build_page());
    assert!(!is_absent(&cache, build_key(1, TIME_S)), "no page has stated the earlier ids");
    page.id_times_s.insert(TIME_S + 7);
    page.id_horizon = (TIME_S - 5) * 1_000;
    warm_cache(&mut cache, &page);
    let times_s = [TIME_S - 6, TIME_S - 5, TIME_S + 6, TIME_S + 7];
    assert_eq!(times_s.map(|time_s| is_absent(&cache, build_key(1, time_s))), [false, true, true, false]);
    assert!(!is_absent(&cache, RequestKey { time_s: None, ..build_key(1, 0) }));
    assert!(!is_absent(&cache, RequestKey { slot: Slot(1), ..build_key(1, TIME_S) }));

    let batch = build_rejection_batch(&cache, build_key(1, TIME_S));
    cache.apply_batch(&CommittedBatch { control: Some(Control::IdHorizon(TIME_S * 1_000)), ..batch });
    let keys = [build_key(1, TIME_S), build_key(2, TIME_S), build_key(2, TIME_S - 1)];
    assert_eq!(keys.map(|key| is_absent(&cache, key)), [false, true, false]);
}

#[test]
fn dropped_fingerprints_make_their_times_unknown() {
    let mut cache = create_cache(2_000, Settings::default());
    warm_cache(&mut cache, &build_page());
    let keys: Vec<_> = (0..200).map(|number| build_key(number, TIME_S - 40 + number * 37 % 200)).collect();
    keys.iter().for_each(|&key| cache.apply_batch(&build_rejection_batch(&cache, key)));
    assert!(keys.iter().all(|&key| !is_absent(&cache, key)));
    assert!(
        is_absent(&cache, build_key(200, TIME_S)) && cache.ids.count_bytes() <= 2_000 / ID_BUDGET_DIVISOR
    );
}

#[test]
fn page_is_installed_only_at_a_position_that_the_cache_has_passed_since_the_request() {
    let mut cache = create_cache(1 << 20, Settings::default());
    cache.apply_batch(&build_rejection_batch(&cache, build_key(1, TIME_S)));
    let cursor = cache.begin_page().unwrap();
    let (current, next) = (cache.position(), build_batch(&cache, build_key(2, TIME_S), Detail::CloseOffers));
    for position in [START, Position { hash: 9, ..current }, next.position] {
        assert!(!cache.install_page(cursor, &build_page(), position, 0), "{position:?}");
    }
    cache.apply_batch(&next);
    assert!(cache.install_page(cursor, &build_page(), current, 0));
    let answer = cache.answer_check(Check::Offer(OFFER_ID));
    assert!(matches!(answer, Some(Answer::Offer { state, .. }) if state.status == OfferStatus::Cancelled));
}

#[test]
fn pages_of_several_shards_are_pending_at_once_and_each_keeps_its_changes() {
    let mut cache = create_cache(1 << 20, Settings::default());
    let cursors = Vec::from_iter(std::iter::from_fn(|| cache.begin_page()));
    cache.apply_batch(&build_batch(&cache, build_key(1, TIME_S), Detail::CloseOffers));
    cache.abandon_page(cursors[1]);
    assert_eq!(cache.begin_page(), Some(cursors[1]));
    for &cursor in &cursors[1..] {
        assert!(cache.install_page(cursor, &CachePage::default(), cache.position(), 0) && !cache.is_warm());
    }
    assert!(cache.install_page(cursors[0], &build_page(), START, 0) && cache.is_warm());
    let answer = cache.answer_check(Check::Offer(OFFER_ID));
    assert!(matches!(answer, Some(Answer::Offer { state, .. }) if state.status == OfferStatus::Cancelled));
}

#[test]
fn partly_applied_batch_gives_answers_at_its_last_applied_revision() {
    let mut cache = create_cache(1 << 20, Settings::default());
    warm_cache(&mut cache, &build_page());
    let (mut writer, keys) =
        (TransactionWriter::default(), [1, 2, 3].map(|number| build_key(number, TIME_S)));
    for (revision, key) in (11..).zip(keys) {
        let request = RequestDigest { key, body_hash: 0 }.into();
        writer.append_fields(
            Revision(revision),
            TIME_S,
            Some(&request),
            std::iter::empty(),
            &Detail::CloseOffers,
        );
    }
    let position = Position { index: 6, revision: Revision(13), hash: 1 };
    let batch = CommittedBatch {
        position,
        transactions: writer.into_bytes(),
        ..build_rejection_batch(&cache, keys[0])
    };
    assert!(!cache.apply_transactions(&batch, 2));
    assert_eq!((cache.revision(), cache.get_covering_position()), (Revision(12), position));
    assert_eq!(keys.map(|key| is_absent(&cache, key)), [false, false, true]);
    let cursor = cache.begin_page().unwrap();
    assert!(cache.apply_transactions(&batch, 2) && !is_absent(&cache, keys[2]));
    assert!(!cache.install_page(cursor, &build_page(), START, 0));
    assert!(cache.install_page(cursor, &build_page(), position, 0));
}

#[test]
fn page_does_not_undo_a_later_edit() {
    let mut cache = create_cache(1 << 20, Settings::default());
    let cursor = cache.begin_page().unwrap();
    let (identity, wants) = (&encode_value(&OfferIdentity::default()), &[0]);
    let terms = LoggedTerms { lot_size: 3, minimum_fill: 0, expires_at: None, identity, wants };
    cache.apply_batch(&build_batch(&cache, build_key(1, TIME_S), Detail::Terms(terms)));
    assert!(cache.install_page(cursor, &build_page(), START, 0));
    assert!(
        matches!(cache.answer_check(Check::Offer(OFFER_ID)), Some(Answer::Offer { state, .. }) if state.lot_size == 3)
    );
}

#[test]
fn closed_offer_is_unknown_once_the_fill_horizon_may_have_passed_it() {
    let mut cache = create_cache(1 << 20, Settings { fill_retention_ms: 2_000, ..Settings::default() });
    warm_cache(&mut cache, &build_page());
    cache.apply_batch(&build_batch(&cache, build_key(1, TIME_S), Detail::CloseOffers));
    let answer = cache.answer_check(Check::Offer(OFFER_ID));
    assert!(matches!(answer, Some(Answer::Offer { closed_at, .. }) if closed_at == TIME_S * 1_000));
    let batch = build_rejection_batch(&cache, build_key(2, TIME_S));
    cache.apply_batch(&CommittedBatch { log_time: batch.log_time + 2_001, ..batch });
    assert_eq!(cache.answer_check(Check::Offer(OFFER_ID)), None);
}

#[test]
fn cache_does_not_continue_across_a_gap_a_generation_or_a_time_rewind() {
    let mut cache = create_cache(1 << 20, Settings::default());
    warm_cache(&mut cache, &build_page());
    let batch = build_rejection_batch(&cache, build_key(1, TIME_S));
    assert!(cache.can_apply_batch(&batch));
    let modifications: [fn(&mut CommittedBatch); 3] = [
        |batch| batch.previous.index += 1,
        |batch| batch.position.index = LogGeneration(1).first_index(),
        |batch| batch.log_time -= 1,
    ];
    for modify in modifications {
        let mut batch = batch.clone();
        modify(&mut batch);
        assert!(!cache.can_apply_batch(&batch), "{batch:?}");
    }
}

#[test]
fn cache_does_not_follow_a_feed_relay() {
    for (tier, has_cache) in [(RelayTier::Zone, true), (RelayTier::Feed, false)] {
        let context = &mut build_context(Role::Proxy, Settings::default());
        let mut map = ClusterMap { version: 2, ..ClusterMap::clone(context.map()) };
        let source = map.list_nodes(Role::Gateway).next().unwrap();
        map.nodes.get_mut(&source).unwrap().role = Role::Relay(tier);
        map.nodes.get_mut(&context.node_id).unwrap().log_sources = vec![LogSource::Relay(source)];
        context.update_map(&map.into());
        let mut follower = LogFollower::new(context);
        follower.poll(context, rank_replicas_by_zone);
        let subscription_id = context.drain_actions().find_map(|action| match action {
            Action::Send {
                message: Message::FromSubscriber(SubscriberMessage::Subscribe { subscription_id, .. }),
                ..
            } => Some(subscription_id),
            _ => None,
        });
        let heartbeat = PublisherMessage::Batches {
            subscription_id: subscription_id.unwrap(),
            batches: Vec::new(),
            sent_index: START.index,
            end: START,
            depth: 0,
            clock: Default::default(),
            map_version: 2,
            stable_revision: START.revision,
        };
        follower.handle_message(context, source, Message::FromPublisher(heartbeat));
        assert_eq!(follower.cache.is_some(), has_cache, "{tier:?}");
    }
}
