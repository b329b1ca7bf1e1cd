//! The part of the log that gateways read, which is less than half of its bytes.
//!
//! The feed needs each transaction's changes and terms, and the stale filter also needs the fingerprint of each
//! loop's id. Only shards read request keys, body hashes and loop bodies. See `journal/log-distribution.md`.

use super::{CommittedBatch, Detail, LoggedRequest, TransactionWriter};

/// This many loops of each batch keep their body, as a sample for the console's list of recent loops.
pub(super) const SAMPLED_LOOP_COUNT: usize = 8;

pub fn project_for_gateways(batch: &CommittedBatch) -> CommittedBatch {
    let mut writer = TransactionWriter::with_capacity(batch.transactions.len());
    let mut loop_count = 0;
    batch.visit_transactions(|transaction| {
        let is_loop = matches!(transaction.detail, Detail::Loop { .. });
        loop_count += usize::from(is_loop);
        let request = transaction.request.filter(|_| is_loop).map(|request| LoggedRequest {
            key_suffix: None,
            time_s: None,
            body_hash: None,
            ..request
        });
        let detail = if is_loop && loop_count > SAMPLED_LOOP_COUNT {
            &Detail::Loop { body: &[] }
        } else {
            &transaction.detail
        };
        writer.append_fields(
            transaction.revision,
            0,
            request.as_ref(),
            transaction.changes.iter().copied(),
            detail,
        );
    });
    CommittedBatch { transactions: writer.into_bytes(), control: batch.control.clone(), ..*batch }
}
