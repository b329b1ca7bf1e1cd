//! The operator's side of `accept-surviving-disks`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use folkring_wire::admin::LOG_RECOVERY_TIMEOUT;
use folkring_wire::recovery::{Acceptance, AcceptanceRequest};
use folkring_wire::{MachineId, Message, NodeId};

use super::{Envelope, LONG_REPLY_TIMEOUT, Operator, REPLY_TIMEOUT};

const MAP_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Operator {
    /// Sends an [`AcceptanceRequest`] to every sequencer. Returns the one that executed it, and its result.
    pub fn accept_surviving_disks(
        mut self,
        lost_machines: BTreeSet<MachineId>,
        is_confirmed: bool,
    ) -> Result<(NodeId, Acceptance)> {
        self.refresh_map()?;
        let views = self.fetch_sequencer_views()?;
        if views.is_empty() {
            bail!(
                "no sequencer of cluster map version {} answers; start a majority, with the current bundle and with empty \
                 directories if necessary",
                self.map.version
            );
        }
        self.reply_timeout = LOG_RECOVERY_TIMEOUT + LONG_REPLY_TIMEOUT;
        let request = AcceptanceRequest { map: self.map.clone(), lost_machines, is_confirmed };
        let request = Envelope::Protocol(Message::AcceptDisks(request));
        let is_success =
            |_, reply: &Envelope| matches!(reply, Envelope::Protocol(Message::DisksAccepted(Ok(_))));
        let mut reasons = Vec::new();
        for (sender, reply) in self.exchange_messages(views.into_keys(), &request, is_success)? {
            let Envelope::Protocol(Message::DisksAccepted(result)) = reply else { continue };
            match result {
                Ok(acceptance) => {
                    if is_confirmed {
                        self.wait_for_map(sender, acceptance.generation.first_map_version())?;
                    }
                    return Ok((sender, acceptance));
                }
                Err(reason) => reasons.push(format!("sequencer {sender} has changed nothing: {reason}")),
            }
        }
        if reasons.is_empty() {
            bail!(
                "no sequencer gave a result; run `folkring cluster status`, and repeat the command if none leads"
            );
        }
        Err(anyhow!(reasons.join("\n")))
    }

    /// Stores in the bundle the map that lacks the lost machines' nodes, unless the election takes `LONG_REPLY_TIMEOUT`.
    fn wait_for_map(&mut self, sequencer: NodeId, min_version: u64) -> Result<()> {
        let deadline = Instant::now() + LONG_REPLY_TIMEOUT;
        self.reply_timeout = REPLY_TIMEOUT;
        while self.map.version < min_version && Instant::now() < deadline {
            std::thread::sleep(MAP_POLL_INTERVAL);
            self.fetch_map(vec![sequencer])?;
        }
        Ok(())
    }
}
