//! Batches of the log.

use folkring_book::Revision;
use folkring_wire::batch::{CommittedBatch, Position, Transaction, TransactionWriter};

/// `previous_branch` and `branch` distinguish the hashes of conflicting logs.
pub fn build_batch(index: u64, previous_branch: u64, branch: u64) -> CommittedBatch {
    CommittedBatch {
        previous: Position { index: index - 1, hash: previous_branch, ..Position::default() },
        position: Position { index, hash: branch, ..Position::default() },
        log_time: 0,
        control: None,
        transactions: vec![1; 1_000].into(),
    }
}

pub fn encode_batch(transactions: &[Transaction], time_s: u64) -> CommittedBatch {
    let mut writer = TransactionWriter::default();
    transactions.iter().for_each(|transaction| writer.append_transaction(transaction, time_s));
    let revision = transactions.last().map_or(Revision(0), |last| last.revision);
    let position = Position { revision, ..Position::default() };
    CommittedBatch {
        previous: position,
        position,
        log_time: 0,
        control: None,
        transactions: writer.into_bytes(),
    }
}
