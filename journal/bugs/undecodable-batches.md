# Batches that do not decode

## Problem

A frame has a checksum, and a message that does not decode closes its connection. But many messages hold a batch as opaque bytes, with a hand-written decoder that panics. The sender is
authenticated and has a supported cluster version, so the cause can only be a bug in an encoder or damage to the sender's memory. No run has shown either.

One exit costs a restart. The harm is that the *recipient* exits. A faulty gateway resends its batch to the next proxy, and so stops each proxy in turn.

## Options

| Option | Cost | Result |
|---|---|---|
| **Decoders that return `None`, where each item of the batch is independent** | 70 instructions per request, or 0.35% of `proxy_benchmark` under Callgrind. The gateway's side was not measured. | Chosen for submissions and responses |
| The same for candidates and keys, ending the batch at its first invalid item | None | Wrong. Outcomes list only the exceptions, and the proxy and the log servers derive the rest from their own copies. A certifier that stopped early has also changed its window already. |
| Decode each batch once more before acting on it | The proxy's second decoding of candidates took [73 ns each](../thin-leader.md#what-each-step-gains-alone), and certifying one inline takes 320 to 347. The estimate is therefore a fifth of the leader's capacity. | Not built. It also cannot check answers and outcomes, whose layout depends on the recipient's state. |
| Catch the panic | Release builds would have to unwind | The role's state is then unknown, so it must be opened again. That is the restart under another name. |

Two limits hold for any option. A replica cannot skip a committed entry. And most damaged bytes still decode, to a value that a later assertion may or may not notice, so a decoder is no defence against a faulty node.

## Result

A proxy drops a `Submit` from its first invalid submission on, and a gateway does the same with `Responses`. Both count `undecodable_messages`, and the gateway resends those writes after its timeout. That covers the link to the role which faces the
clients and runs on most machines. A list's length is checked against the remaining bytes before any allocation.

The unit test truncates 1,000 random values at every length, and replaces each byte with a random one and with a huge length. A scenario delivers a truncated batch of each kind, and checks that the loop clears once.

Checks, answers, candidates, keys, outcomes and the log still stop their recipient. `known_issue_truncated_candidates_stop_the_leader` shows that.
