//! Validation from a proxy's cache, which can start at any revision and lose any part of its contents.
//!
//! One offer exists at revision 0. One request, which spends it, is attempted any number of times, while other writes
//! fill or cancel the offer. Each check of an attempt is answered by the cache or by a replica at any revision. The
//! certifier's window is complete; `write_path` models its limits. A revision is a length of the log.

use stateright::{Model, Property};

const MAX_LOG_LENGTH: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Guard {
    /// The cache applies every entry after its start.
    GaplessLog,
    /// The entries include their request ids, unlike the projection for gateways.
    WholeBatches,
    /// A page is built at or after the cache's revision at the time of the request.
    PageMinRevision,
    /// A page is installed only when the cache has reached its revision.
    PageWaitsForCache,
    /// The changes that the cache applied while it waited for a page are applied to that page.
    ReplayChanges,
    /// An offer that the cache lacks is checked at a shard.
    AbsentIsUnknown,
    /// A version that is newer than the observed one is no rejection.
    NewerVersionWaits,
    /// The cache answers no id whose time a page has reported.
    EarlierIdTimes,
    /// The cache answers no id with the time of a dropped fingerprint.
    DroppedIdTimes,
    /// The proxy rejects only if the id was absent at the revision of the cause or later.
    IdAsNewAsCause,
}

impl Guard {
    pub const ALL: [Self; 10] = [
        Self::GaplessLog,
        Self::WholeBatches,
        Self::PageMinRevision,
        Self::PageWaitsForCache,
        Self::ReplayChanges,
        Self::AbsentIsUnknown,
        Self::NewerVersionWaits,
        Self::EarlierIdTimes,
        Self::DroppedIdTimes,
        Self::IdAsNewAsCause,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Request,
    OtherFill,
    Cancel,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Page {
    revision: usize,
    /// The version of the last change that the cache applied since the request.
    last_change: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cache {
    revision: usize,
    offer_version: Option<usize>,
    has_fingerprint: bool,
    has_id_times: bool,
    is_id_time_unknown: bool,
    page: Option<Page>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Each entry changes the offer, so the offer's version at a revision is that revision.
    log: Vec<Entry>,
    /// The version that the request names, or `None` if it accepts any, like an owner's fill.
    named_version: Option<usize>,
    cache: Cache,
    /// The revision at which the current attempt saw the id absent.
    id_observation: Option<usize>,
    /// The version that it saw, and the revision.
    offer_observation: Option<(usize, usize)>,
    is_rejected: bool,
    has_applied_twice: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit(Entry),
    RestartCache(usize),
    ApplyEntry,
    ApplyProjectedEntry,
    SkipEntry,
    EvictOffer,
    DropFingerprints,
    /// The replica will build the page at this revision.
    RequestPage(usize),
    InstallPage,
    CheckIdInCache,
    CheckOfferInCache,
    CheckIdAtReplica(usize),
    CheckOfferAtReplica(usize),
    Decide,
}

impl State {
    fn has_request(&self, revision: usize) -> bool {
        self.log[..revision].contains(&Entry::Request)
    }

    fn is_cancelled(&self, version: usize) -> bool {
        self.log[..version].contains(&Entry::Cancel)
    }

    fn is_stale(&self, version: usize) -> bool {
        self.is_cancelled(version) || self.named_version.is_some_and(|named| named != version)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct CacheModel {
    pub removed_guard: Option<Guard>,
}

fn require(is_enabled: bool) -> Option<()> {
    is_enabled.then_some(())
}

impl CacheModel {
    fn has_guard(&self, guard: Guard) -> bool {
        self.removed_guard != Some(guard)
    }

    fn install_page(&self, state: &mut State) -> Option<()> {
        let page = state.cache.page.take().filter(|page| page.revision <= state.log.len())?;
        let (has_earlier_id, cache) = (state.has_request(page.revision), &mut state.cache);
        require(page.revision <= cache.revision || !self.has_guard(Guard::PageWaitsForCache))?;
        let last_change = page.last_change.filter(|_| self.has_guard(Guard::ReplayChanges));
        cache.offer_version = last_change.or(Some(page.revision));
        cache.is_id_time_unknown |=
            !cache.has_id_times && has_earlier_id && self.has_guard(Guard::EarlierIdTimes);
        cache.has_id_times = true;
        Some(())
    }

    fn decide_attempt(&self, state: &mut State) -> Option<()> {
        let (id_revision, (version, offer_revision)) =
            state.id_observation.take().zip(state.offer_observation.take())?;
        if state.named_version > Some(offer_revision) && self.has_guard(Guard::NewerVersionWaits) {
            return Some(());
        }
        if state.is_stale(version) && (id_revision >= version || !self.has_guard(Guard::IdAsNewAsCause)) {
            state.is_rejected = true;
        } else if !state.log[id_revision..].contains(&Entry::Request) {
            // The certifier replaces the observed state with that of a later write.
            match state.is_stale(if offer_revision < state.log.len() { state.log.len() } else { version }) {
                true => state.is_rejected = true,
                false => state.log.push(Entry::Request),
            }
        }
        Some(())
    }
}

impl Model for CacheModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let build_state =
            |named_version| State { named_version, log: vec![Entry::OtherFill], ..State::default() };
        [None, Some(1)].map(build_state).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([
            Commit(Entry::OtherFill),
            Commit(Entry::Cancel),
            ApplyEntry,
            EvictOffer,
            DropFingerprints,
        ]);
        actions.extend([InstallPage, CheckIdInCache, CheckOfferInCache, Decide]);
        actions.extend((!self.has_guard(Guard::WholeBatches)).then_some(ApplyProjectedEntry));
        actions.extend((!self.has_guard(Guard::GaplessLog)).then_some(SkipEntry));
        actions.extend((0..=MAX_LOG_LENGTH).map(RequestPage));
        for revision in 0..=state.log.len() {
            actions
                .extend([RestartCache, CheckIdAtReplica, CheckOfferAtReplica].map(|build| build(revision)));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = last.clone();
        let cache = &mut state.cache;
        match action {
            Action::Commit(entry) => {
                require(last.log.len() < MAX_LOG_LENGTH && !last.is_cancelled(last.log.len()))?;
                state.log.push(entry);
            }
            Action::RestartCache(revision) => *cache = Cache { revision, ..Cache::default() },
            Action::SkipEntry => cache.revision = (cache.revision + 1).min(last.log.len()),
            Action::ApplyEntry | Action::ApplyProjectedEntry => {
                cache.has_fingerprint |=
                    *last.log.get(cache.revision)? == Entry::Request && action == Action::ApplyEntry;
                cache.revision += 1;
                state.has_applied_twice |= cache.offer_version >= Some(cache.revision);
                cache.offer_version = cache.offer_version.and(Some(cache.revision));
                cache.page = cache.page.map(|page| Page { last_change: Some(cache.revision), ..page });
            }
            Action::EvictOffer => cache.offer_version = None,
            Action::DropFingerprints => {
                cache.has_fingerprint = false;
                cache.is_id_time_unknown |= self.has_guard(Guard::DroppedIdTimes);
            }
            Action::RequestPage(revision) => {
                require(revision >= cache.revision || !self.has_guard(Guard::PageMinRevision))?;
                cache.page = Some(Page { revision, last_change: None });
            }
            Action::InstallPage => self.install_page(&mut state)?,
            Action::CheckIdInCache => {
                require(cache.has_id_times && !cache.is_id_time_unknown && !cache.has_fingerprint)?;
                state.id_observation = Some(cache.revision);
            }
            Action::CheckOfferInCache => match cache.offer_version {
                Some(version) => state.offer_observation = Some((version, cache.revision)),
                None => {
                    state.is_rejected |=
                        last.id_observation.is_some() && !self.has_guard(Guard::AbsentIsUnknown)
                }
            },
            Action::CheckIdAtReplica(revision) => {
                state.id_observation = (!last.has_request(revision)).then_some(revision)
            }
            Action::CheckOfferAtReplica(revision) => state.offer_observation = Some((revision, revision)),
            Action::Decide => self.decide_attempt(&mut state)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an id commits at most once", |_, state: &State| {
                state.log.iter().filter(|&&entry| entry == Entry::Request).count() <= 1
            }),
            Property::always("a request spends an open offer at its named version", |_, state: &State| {
                state
                    .log
                    .iter()
                    .position(|&entry| entry == Entry::Request)
                    .is_none_or(|version| !state.is_stale(version))
            }),
            Property::always("a rejection is final", |_, state: &State| {
                !(state.is_rejected && state.has_request(state.log.len()))
            }),
            Property::always("no change is applied twice", |_, state: &State| !state.has_applied_twice),
        ]
    }
}
