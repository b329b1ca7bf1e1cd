//! Reads the writes of one run from a file of `folkring bench --history`.

use std::path::Path;

use anyhow::{Context, Result};
use folkring_book::{OfferId, OfferState, Revision, StateEdit, StateOperation, VersionCheck};
use folkring_checker::event::{self, Attempt, Operation, Outcome};
use rustc_hash::{FxHashMap, FxHashSet};

const FILE_PREFIX: &[u8] = b"folkring-history\x01";
/// The kind, the payload's length and its checksum.
const BLOCK_PREFIX_BYTES: usize = 13;
const ATTEMPT_BLOCK_KIND: u8 = 0;

#[derive(Clone, Debug)]
pub struct Write {
    pub sent_at_us: u64,
    /// `None` if it was rejected.
    pub revision: Option<Revision>,
    /// A post has the id that it received.
    pub operations: Vec<(OfferId, StateOperation)>,
}

impl Write {
    pub fn is_post(&self) -> bool {
        matches!(self.operations[..], [(_, StateOperation::Post)])
    }

    pub fn is_loop(&self) -> bool {
        self.operations.len() > 1
    }
}

pub struct Trace {
    /// Every offer as it was posted.
    pub posts: FxHashMap<OfferId, OfferState>,
    /// Without retries, in the order of sending, without the posts of the initial book.
    pub writes: Vec<Write>,
}

fn convert_operations(operation: &Operation, outcome: &Outcome) -> Option<Vec<(OfferId, StateOperation)>> {
    let (offer_id, operation) = match (operation, outcome) {
        (Operation::Post(_), Outcome::Committed(commit)) => {
            (commit.offer.as_ref()?.offer_id, StateOperation::Post)
        }
        (Operation::Edit(edit), _) => (
            edit.offer_id,
            StateOperation::Edit(StateEdit { quantity: edit.quantity, ..StateEdit::default() }),
        ),
        (&Operation::Fill { offer_id, quantity, .. }, _) => {
            (offer_id, StateOperation::OwnerFill { quantity })
        }
        (&Operation::Cancel { offer_id, .. }, _) => (offer_id, StateOperation::Cancel),
        (Operation::Propose { legs, version_check }, _) => {
            let version_check = match version_check {
                event::VersionCheck::Exact => VersionCheck::Exact,
                event::VersionCheck::SameTerms => VersionCheck::SameTerms,
            };
            let convert_leg = |&event::Leg { offer_id, version, quantity, .. }| {
                (
                    OfferId(offer_id),
                    StateOperation::Spend { version: Revision(version), version_check, quantity },
                )
            };
            return Some(legs.iter().map(convert_leg).collect());
        }
        _ => return None,
    };
    Some(vec![(OfferId(offer_id), operation)])
}

impl Trace {
    /// The history must be that of one generator on a cluster that was empty. Cancel-alls and puts are skipped.
    pub fn load(path: &Path) -> Result<Self> {
        let content = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut blocks =
            content.strip_prefix(FILE_PREFIX).context("the file is no binary history of version 1")?;
        let (mut trace, mut request_keys) =
            (Self { posts: FxHashMap::default(), writes: Vec::new() }, FxHashSet::default());
        while let Some((prefix, rest)) = blocks.split_first_chunk::<BLOCK_PREFIX_BYTES>() {
            let payload_length = u32::from_le_bytes(prefix[1..5].try_into()?) as usize;
            let mut payload;
            (payload, blocks) =
                rest.split_at_checked(payload_length).context("the history ends inside a block")?;
            while prefix[0] == ATTEMPT_BLOCK_KIND && !payload.is_empty() {
                let attempt: Attempt;
                (attempt, payload) = postcard::take_from_bytes(payload)?;
                // A duplicate with another body is rejected, and may be recorded before the commit.
                let is_committed = matches!(attempt.outcome, Outcome::Committed(_));
                let is_final = is_committed || attempt.outcome == Outcome::Rejected;
                if is_final && request_keys.insert((attempt.request_key, is_committed)) {
                    trace.add_attempt(&attempt)?;
                }
            }
        }
        trace.writes.sort_by_key(|write| write.sent_at_us);
        let initial_post_count = trace.writes.iter().take_while(|write| write.is_post()).count();
        trace.writes.drain(..initial_post_count);
        anyhow::ensure!(!trace.writes.is_empty(), "the history has only posts");
        Ok(trace)
    }

    fn add_attempt(&mut self, Attempt { sent_at_us, outcome, operation, .. }: &Attempt) -> Result<()> {
        let Some(operations) = convert_operations(operation, outcome) else { return Ok(()) };
        let revision =
            if let Outcome::Committed(commit) = outcome { Some(Revision(commit.revision)) } else { None };
        if let (&Operation::Post(event::Terms { quantity, lot_size, minimum_fill, .. }), Some(version)) =
            (operation, revision)
        {
            let terms_version = version;
            let state = OfferState {
                version,
                terms_version,
                quantity,
                lot_size,
                minimum_fill,
                ..OfferState::default()
            };
            self.posts.insert(operations[0].0, state);
        }
        self.writes.push(Write { sent_at_us: *sent_at_us, revision, operations });
        Ok(())
    }

    /// In revision order.
    pub fn list_commits(&self) -> Vec<(Revision, &Write)> {
        let mut commits =
            Vec::from_iter(self.writes.iter().filter_map(|write| Some((write.revision?, write))));
        commits.sort_by_key(|&(revision, _)| revision);
        commits
    }
}
