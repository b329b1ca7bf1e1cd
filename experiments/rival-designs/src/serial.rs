//! The unsharded design: one thread holds the whole book and executes every request in arrival order.

use folkring_checker::event::Operation;
use folkring_peers::record::Change;
use folkring_peers::rules::apply_operation;
use folkring_peers::verdict::{Rejection, Verdict};

use crate::leader::{Effects, StateMachine};
use crate::store::{Decision, LogBatch, Store, list_offer_ids};
use crate::wire::Write;

pub struct SerialExecutor {
    pub store: Store,
}

impl SerialExecutor {
    fn commit_write(&mut self, write: &Write, log: &mut LogBatch) -> Result<Change, Rejection> {
        let offers = match &write.operation {
            Operation::Post(terms) => vec![self.store.create_offer(terms)],
            operation => {
                list_offer_ids(operation).filter_map(|offer_id| self.store.get_offer(offer_id)).collect()
            }
        };
        let revision = self.store.revision + 1;
        let change = Change { revision, offers: apply_operation(&write.operation, offers, revision)? };
        let decision = Decision::new(write, change.clone());
        log.decisions.push(decision.clone());
        self.store.apply_decision(decision);
        Ok(change)
    }
}

impl StateMachine for SerialExecutor {
    fn handle_write(&mut self, client_id: usize, write: Write, effects: &mut Effects) {
        let verdict = self.store.find_verdict(&write).unwrap_or_else(|| {
            self.commit_write(&write, &mut effects.log).map_or_else(Verdict::Rejected, Verdict::Committed)
        });
        effects.after_commit.push_verdict(client_id, &write, &verdict);
    }

    fn get_idle_store(&self) -> Option<&Store> {
        Some(&self.store)
    }
}
