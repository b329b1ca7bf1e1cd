//! The path from a batch of candidates to its keys, outcomes, transactions and verdicts.
//!
//! The leader, the log servers and the proxy each compute a part of it, possibly with different builds. Batches depend on timing,
//! so they are recorded once, from a workload with many conflicts, and each later build must derive the same bytes from them.

use folkring_book::{Revision, SLOT_COUNT, UnixMillis};
use folkring_certifier::{Certifier, Conditions};
use folkring_keys::{append_transactions, extract_keys, resolve_verdicts};
use folkring_sim::{Simulation, SimulationConfig};
use folkring_wire::batch::TransactionWriter;
use folkring_wire::certification::{CandidateReader, CandidateWriter};
use folkring_wire::codec::encode_value;
use folkring_wire::{Message, ShardId};

use crate::golden::{Golden, format_bytes};
use crate::payloads::record_messages;

const INPUT_NAME: &str = "batches.txt";
const WINDOW_ENTRY_COUNT: usize = 1 << 12;

/// One line per batch, with the log time and the candidates.
fn record_batches(golden: &Golden) -> String {
    let mut config = SimulationConfig { initial_build: golden.get_build(), ..SimulationConfig::new(1, 3, 3) };
    config.settings.batch_interval_us = 10_000;
    let mut simulation = Simulation::new(config);
    simulation.wait_until_healthy();
    let (envelopes, mut lines) = (record_messages(&mut simulation), String::new());
    for round in 0..20 {
        simulation.workload.id_time_ms = (round % 2 == 0).then(|| simulation.cluster.get_true_time());
        simulation.run_workload(25, 1_000);
        for envelope in envelopes.take() {
            if let Message::Certify { candidates, .. } = envelope.message
                && !candidates.is_empty()
            {
                lines += &format!("{} {}\n", simulation.cluster.get_true_time(), hex::encode(candidates));
            }
        }
    }
    lines
}

fn encode_candidates_again(candidates: &[u8]) -> Vec<u8> {
    let (mut reader, mut writer, mut offers) =
        (CandidateReader::new(candidates), CandidateWriter::default(), Vec::new());
    while let Some(header) = reader.take_candidate(|offer| offers.push(offer)) {
        header.member_key.into_iter().for_each(|fingerprint| writer.append_member_key(fingerprint));
        writer.append_candidate(header.request, header.kind, std::mem::take(&mut offers));
    }
    writer.take_bytes().to_vec()
}

#[test]
fn recorded_batches_give_the_same_keys_outcomes_and_transactions() {
    for golden in Golden::list_supported() {
        // Updates keep the input, so that their differences are small. Delete it when the encoding of candidates changes.
        if golden.read_file(INPUT_NAME).is_empty() {
            golden.update_file(INPUT_NAME, || record_batches(&golden));
        }
        let (mut certifier, mut text, mut exception_count) =
            (Certifier::new(WINDOW_ENTRY_COUNT, Revision(0)), String::new(), 0);
        for (index, line) in golden.read_file(INPUT_NAME).lines().enumerate() {
            let (log_time, candidates) = line.split_once(' ').unwrap();
            let (log_time, candidates): (UnixMillis, _) =
                (log_time.parse().unwrap(), hex::decode(candidates).unwrap());
            let details = format!("batch {index} has another encoding");
            assert!(
                encode_candidates_again(&candidates) == candidates,
                "{}",
                golden.describe_failure(INPUT_NAME, &details)
            );
            let conditions = Conditions {
                cluster_version: golden.version,
                ..Conditions::new(log_time, &[ShardId(0); SLOT_COUNT], &[None])
            };
            let keys = extract_keys(&candidates, log_time);
            let outcomes = certifier.certify_keys(&keys, &conditions).outcomes;
            let mut transactions = TransactionWriter::default();
            append_transactions(&mut transactions, &candidates, &outcomes);
            let verdicts = Vec::from_iter(resolve_verdicts(&candidates, &outcomes).map(encode_verdict));
            exception_count += usize::from(outcomes.exceptions.len() > 2);
            for (name, bytes) in [
                ("keys", &keys[..]),
                ("exceptions", &outcomes.exceptions),
                ("failures", &outcomes.failures),
                ("transactions", transactions.as_bytes()),
                ("verdicts", &verdicts.concat()),
            ] {
                text += &format!("{index} {name}: {}\n", format_bytes(bytes));
            }
        }
        assert!(exception_count >= 20, "only {exception_count} batches of {INPUT_NAME} have conflicts");
        golden.assert_file("certification.txt", &text);
    }
}

fn encode_verdict(verdict: folkring_keys::Verdict) -> Vec<u8> {
    use folkring_keys::{Patch, Verdict};
    match verdict {
        Verdict::Committed { revision, patch: Patch::None } => encode_value(&(0, revision)),
        Verdict::Committed { revision, patch: Patch::Offer { state, .. } } => {
            encode_value(&(1, revision, state))
        }
        Verdict::Committed { revision, patch: Patch::Versions(versions) } => {
            encode_value(&(2, revision, versions))
        }
        Verdict::Rejected(rejection) => encode_value(&(3, rejection)),
        Verdict::Revalidate { min_revision } => encode_value(&(4, min_revision)),
        Verdict::Refused(refusal) => encode_value(&(5, refusal)),
    }
}
