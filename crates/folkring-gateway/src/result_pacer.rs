//! Lets the results on one client connection share a packet.
//!
//! Most proposals are rejected as they arrive, while commits return once per tick. In a busy cluster, the other
//! results of streamed writes therefore wait for the next commit, but for no longer than a tick.

use folkring_book::WriteResult;
use folkring_role::Context;
use folkring_wire::Instant;

use crate::GatewayOutput;

/// The bit of a write's ticket which says that the write came on a stream, so that its result may wait.
pub const STREAMED_TICKET_FLAG: u64 = 1;

#[derive(Default)]
pub(crate) struct ResultPacer {
    held: Vec<GatewayOutput>,
    /// Whether the front end holds results that have no output.
    pub has_screened_results: bool,
    deadline: Option<Instant>,
}

impl ResultPacer {
    pub fn is_holding_results(&self) -> bool {
        self.deadline.is_some()
    }

    /// Moves results from `outputs` to the pacer, or back once they are due.
    pub fn pace_results(&mut self, context: &mut Context, outputs: &mut Vec<GatewayOutput>, is_busy: bool) {
        let has_commit = outputs
            .iter()
            .any(|output| matches!(output, GatewayOutput::Write { result: WriteResult::Committed(_), .. }));
        if has_commit || !is_busy || self.deadline.is_some_and(|deadline| context.now >= deadline) {
            (self.deadline, self.has_screened_results) = (None, false);
            return outputs.append(&mut self.held);
        }
        self.held.extend(outputs.extract_if(.., |output| {
            matches!(output, GatewayOutput::Write { ticket, .. } if *ticket & STREAMED_TICKET_FLAG != 0)
        }));
        if !self.held.is_empty() || self.has_screened_results {
            context.request_poll(*self.deadline.get_or_insert(context.now + context.get_tick_length()));
        }
    }
}

#[cfg(test)]
mod tests {
    use folkring_book::{Commit, Effect, Refusal, Revision};

    use super::*;
    use folkring_test_support::build_context;
    use folkring_wire::{Role, Settings};

    #[test]
    fn streamed_refusal_waits_for_a_commit_or_one_tick_in_a_busy_cluster() {
        let settings = Settings { batch_interval_us: 5_000, ..Settings::default() };
        let (context, mut pacer) = (&mut build_context(Role::Gateway, settings), ResultPacer::default());
        let refusal = WriteResult::Refused(Refusal::Overloaded);
        let commit = WriteResult::Committed(Commit { revision: Revision(1), effect: Effect::CancelledAll });
        let (unary, streamed) = (0, STREAMED_TICKET_FLAG);
        for (time_ms, input, is_busy, expected_count) in [
            (0, Some((streamed, &refusal)), false, 1),
            (1, Some((unary, &refusal)), true, 1),
            (2, Some((streamed, &refusal)), true, 0),
            (3, Some((streamed, &commit)), true, 2),
            (4, Some((streamed, &refusal)), true, 0),
            (8, Some((streamed, &refusal)), true, 0),
            (9, None, true, 2),
        ] {
            context.now = Instant(time_ms * 1_000);
            let mut outputs = Vec::from_iter(input.map(|(ticket, result)| GatewayOutput::Write {
                ticket,
                result: result.clone(),
                stage_times: Default::default(),
            }));
            pacer.pace_results(context, &mut outputs, is_busy);
            assert_eq!(outputs.len(), expected_count, "at {time_ms} ms");
        }
        pacer.has_screened_results = true;
        for (time_ms, is_holding) in [(10, true), (14, true), (15, false), (16, false)] {
            context.now = Instant(time_ms * 1_000);
            pacer.pace_results(context, &mut Vec::new(), true);
            assert_eq!(pacer.is_holding_results(), is_holding, "at {time_ms} ms");
        }
    }
}
