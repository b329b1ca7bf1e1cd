//! Converts the history of release 0.1.0, from a replica's files or from a backup.
//!
//! That release stored an encoded value under each key, which begins with the log time and the revision. A replica's
//! runs are converted one at a time when it starts, and each is removed once a progress file lists its replacement.
//! The conversion thus needs little free space, and continues after a crash.

use std::sync::Arc;

use folkring_book::store::OfferRecord;
use folkring_book::{Fill, UnixMillis};
use folkring_storage::{
    FileSystem, HistoryManifest, HistoryOptions, HistoryStore, Result, Version1Entry, read_atomic_file,
    write_atomic_file,
};
use folkring_wire::batch::take_transaction;
use folkring_wire::codec::{decode_value, encode_value, take_value};

use crate::encoding::EntryWriter;
use crate::keys::{Table, parse_key, shorten_result_key};
use crate::ledger::SlotHashes;

/// Holds the number of converted runs and the manifest of their replacements.
pub const PROGRESS_NAME: &str = "upgrade-progress";

pub fn convert_entry(store: &mut HistoryStore, hashes: &mut SlotHashes, entry: Version1Entry<'_>) {
    let Version1Entry { key, key_time_ms, mut value } = entry;
    let mut writer = EntryWriter::new(store, hashes, take_value::<UnixMillis>(&mut value));
    let mut rest = value;
    writer.revision = take_value(&mut rest);
    let decode_record = |mut bytes| OfferRecord::take_stored_offer(&mut bytes, &mut Vec::new());
    match parse_key(key).1 {
        Table::Results => {
            let transaction = take_transaction(&mut value);
            let filled_offer = (!value.is_empty()).then(|| decode_record(value));
            writer.insert_result(
                shorten_result_key(key, key_time_ms.map(|time_ms| time_ms / 1000)),
                key_time_ms.map(|time_ms| time_ms / 1000),
                &transaction,
                filled_offer.as_ref(),
            );
        }
        Table::ClosedOffers => writer.insert_closed_offer(&decode_record(rest)),
        Table::Fills => {
            let (fill, has_proposal_id): (Fill, bool) = take_value(&mut rest);
            writer.insert_fill(&fill, has_proposal_id.then_some(rest), None);
        }
        // A receipt repeated its loop's result.
        Table::Receipts | Table::OwnerFills | Table::IdIndex => {}
    }
}

/// Returns a store with the entries of the runs of `old_manifest`.
pub fn convert_runs(
    file_system: &Arc<dyn FileSystem>,
    old_manifest: &HistoryManifest,
    options: HistoryOptions,
) -> Result<HistoryStore> {
    let progress = read_atomic_file(file_system, PROGRESS_NAME)?;
    let (converted_count, manifest): (usize, HistoryManifest) =
        progress.map(|bytes| decode_value(&bytes)).unwrap_or_default();
    let mut store = HistoryStore::open(file_system, &manifest, options)?;
    old_manifest.remove_version_1_runs(&**file_system, converted_count)?;
    // An entry can be in several runs, so the caller computes the hashes from the result.
    let mut unused_hashes = SlotHashes::default();
    for run_index in converted_count..old_manifest.run_count() {
        tracing::info!(
            run_index,
            run_count = old_manifest.run_count(),
            "converting a history run of release 0.1.0"
        );
        let flush_time = old_manifest.get_flush_time(run_index);
        old_manifest.visit_version_1_run(&**file_system, run_index, |entry| {
            convert_entry(&mut store, &mut unused_hashes, entry);
            if store.needs_flush() { store.flush_and_merge(flush_time) } else { Ok(()) }
        })?;
        store.flush_and_merge(flush_time)?;
        let manifest = store.get_manifest();
        write_atomic_file(file_system, PROGRESS_NAME, &encode_value(&(run_index + 1, &manifest)))?;
        store.take_obsolete_files(&manifest).iter().try_for_each(|name| file_system.remove_file(name))?;
        old_manifest.remove_version_1_runs(&**file_system, run_index + 1)?;
    }
    Ok(store)
}
