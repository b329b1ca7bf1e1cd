//! A planned stop. The leader first hands over, which spares the cluster a takeover.

use folkring_role::Context;

use crate::Sequencer;

/// The handover cannot succeed if the whole cluster stops. This many election timeouts bound the wait for it.
pub const STOP_ELECTION_COUNT: u32 = 3;

impl Sequencer {
    pub fn begin_stop(&mut self, context: &mut Context) {
        self.stop_deadline
            .get_or_insert(context.now + context.settings.election_timeout() * STOP_ELECTION_COUNT);
        context.request_poll(context.now);
    }

    /// Whether the process may end once it has executed the actions of the last poll. It stays during an election, in which
    /// its vote may be needed, and until the successor has its timers.
    pub fn can_stop(&self, context: &Context) -> bool {
        let has_other_leader = !self.consensus.is_leader()
            && self.consensus.get_leader().is_some()
            && self.consensus.applied().term == self.consensus.term();
        self.stop_deadline.is_some_and(|deadline| has_other_leader || context.now >= deadline)
    }

    pub(crate) fn poll_stop(&mut self, context: &mut Context) {
        if self.stop_deadline.is_some_and(|deadline| !context.is_due(deadline)) && self.consensus.is_leader()
        {
            self.consensus.hand_over_leadership(context, |_| true);
        }
    }
}
