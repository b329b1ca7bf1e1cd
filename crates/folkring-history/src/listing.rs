//! Pages of fills and receipts.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, RangeInclusive};

use folkring_book::{MemberFill, Receipt, Revision, Slot, UnixMillis};
use folkring_storage::{HistoryEntry, HistoryKey, HistoryView};
use folkring_wire::map::SlotSet;
use folkring_wire::query::{Scan, ScanCursor, ScanItems, ShardReply, get_slot_start};

use crate::decoding::{decode_fill, decode_receipt};
use crate::keys::{SLOTS_PER_GROUP, Table, parse_key};
use crate::reader::{HistoryReader, ReadResult};

/// Each slot of a fills scan costs a seek in every run. A seek decodes a block of about the first
/// size, and one query about the second in all.
const BLOCK_BYTES: u64 = 16 << 10;
const MAX_FILL_SCAN_BYTES: u64 = 8 << 20;
/// A query whose page is not full reads this many windows of archived slots.
const MAX_WINDOW_COUNT: usize = 16;
/// Marks the second word of a cursor whose scan of the slot is in revision order. No revision has this bit.
const REVISION_ORDER_FLAG: u64 = 1 << 63;
const REVISION_BITS: u32 = 52;

/// Keeps the `limit` items with the lowest keys, and the lowest key among the others.
struct LowestItems<K, V> {
    items: BTreeMap<K, V>,
    limit: usize,
    next_key: Option<K>,
}

impl<K: Ord + Copy, V> LowestItems<K, V> {
    fn new(limit: usize) -> Self {
        Self { items: BTreeMap::new(), limit, next_key: None }
    }

    /// Returns `false` if `key` and all higher ones are excluded.
    fn insert(&mut self, key: K, build_value: impl FnOnce() -> V) -> bool {
        if self.next_key.is_some_and(|next_key| key >= next_key) {
            return false;
        }
        self.items.insert(key, build_value());
        if self.items.len() > self.limit {
            self.next_key = self.items.pop_last().map(|(key, _)| key);
        }
        true
    }

    fn exclude_from(&mut self, key: K) {
        self.items.split_off(&key);
        self.next_key = Some(self.next_key.map_or(key, |next_key| next_key.min(key)));
    }
}

/// Fills are hashed, so a slot without hashes has none in the archive.
fn may_have_evicted_fills(history: &HistoryReader, slot: Slot) -> bool {
    history.coverage.find_evicted_slot(slot, 0).is_some_and(|archived| archived.hashes != Default::default())
}

/// Lists a slot by member and then revision. That order needs all files of the slot for each page, so a slot that has
/// left the local disk is listed by revision and then member instead.
pub fn read_all_fills(
    history: &HistoryReader,
    revision: Revision,
    mut scan: Scan,
    is_retained: impl Fn(Revision, UnixMillis) -> bool,
) -> ReadResult<ShardReply> {
    let (mut fills, mut window_count, mut was_by_member) = (Vec::new(), 0, false);
    while scan.limit > 0 && scan.cursor.slot < scan.end_slot && window_count < MAX_WINDOW_COUNT {
        let ScanCursor { slot, key } = scan.cursor;
        let is_by_revision =
            key.1 & REVISION_ORDER_FLAG != 0 || key == (0, 0) && may_have_evicted_fills(history, slot);
        if std::mem::replace(&mut was_by_member, !is_by_revision) && !is_by_revision {
            break;
        }
        let read_fills = if is_by_revision { read_fills_by_revision } else { read_fills_by_member };
        let (new_fills, cursor) = read_fills(history, revision, scan)?;
        scan = Scan { cursor, limit: scan.limit - new_fills.len() as u32, ..scan };
        window_count += usize::from(is_by_revision);
        fills.extend(new_fills.into_iter().filter(|fill| is_retained(fill.revision, fill.committed_at)));
    }
    Ok(ShardReply::Scan { items: ScanItems::Fills(fills), next_cursor: scan.cursor })
}

type FillPage = (Vec<MemberFill>, ScanCursor);

/// The cursor's key is a member id and a revision.
fn read_fills_by_member(history: &HistoryReader, revision: Revision, scan: Scan) -> ReadResult<FillPage> {
    let ScanCursor { slot: first_slot, key: (high, low) } = scan.cursor;
    let is_evicted = |slot| may_have_evicted_fills(history, slot);
    let slot_bytes: u64 =
        history.local.list_data_runs().map(|run| run.extent().file_length.min(BLOCK_BYTES)).sum();
    let slot_count = MAX_FILL_SCAN_BYTES.div_ceil(slot_bytes.max(1)) as usize;
    let slots = (first_slot.0..scan.end_slot.0).map(Slot).take(slot_count);
    let slots: Vec<_> = slots.take_while(|&slot| slot == first_slot || !is_evicted(slot)).collect();
    let build_range = |&slot: &Slot| {
        let (member_id, first_revision) = if slot == first_slot { (high, low) } else { (0, 0) };
        Table::Fills.build_key(slot, member_id, first_revision)
            ..=Table::Fills.build_key(slot, u64::MAX, u64::MAX)
    };
    let view = history.select_revisions(
        &slots.iter().copied().filter(|&slot| is_evicted(slot)).collect(),
        &(0..=revision.0),
    )?;
    let (mut fills, mut visited_count) = (Vec::new(), 0);
    let next_cursor = view.scan_ranges(&Vec::from_iter(slots.iter().map(build_range)), |entry| {
        if visited_count == scan.limit {
            return ControlFlow::Break(ScanCursor {
                slot: parse_key(entry.key).0,
                key: (entry.key.high, entry.key.low),
            });
        }
        visited_count += 1;
        fills.extend((entry.revision <= revision.0).then(|| decode_fill(entry)));
        ControlFlow::Continue(())
    })?;
    let next_cursor = next_cursor.unwrap_or(get_slot_start(Slot(first_slot.0 + slots.len() as u16)));
    Ok((fills, next_cursor))
}

/// The cursor's first word is a revision and the high bits of a member id. The second is the flag and the other bits.
fn read_fills_by_revision(history: &HistoryReader, revision: Revision, scan: Scan) -> ReadResult<FillPage> {
    const SHIFT: u32 = u64::BITS - REVISION_BITS;
    let ScanCursor { slot, key: (high, low) } = scan.cursor;
    let first_key = (high >> SHIFT, high << REVISION_BITS | (low % (1 << REVISION_BITS)));
    let (view, last_revision) =
        history.select_window(&SlotSet::from_iter([slot]), Revision(first_key.0)..=revision)?;
    let mut fills = LowestItems::new(scan.limit as usize);
    fills.exclude_from((last_revision.next().0, 0));
    view.scan_range(
        Table::Fills.build_key(slot, 0, 0)..=Table::Fills.build_key(slot, u64::MAX, u64::MAX),
        |entry| {
            if (entry.revision, entry.key.high) >= first_key {
                fills.insert((entry.revision, entry.key.high), || decode_fill(entry));
            }
            ControlFlow::<()>::Continue(())
        },
    )?;
    let build_cursor = |(revision, member_id): (u64, u64)| ScanCursor {
        slot,
        key: (
            revision << SHIFT | member_id >> REVISION_BITS,
            REVISION_ORDER_FLAG | (member_id % (1 << REVISION_BITS)),
        ),
    };
    let next_key = fills.next_key.filter(|key| key.0 <= revision.0);
    let next_cursor = next_key.map_or(get_slot_start(Slot(slot.0 + 1)), build_cursor);
    Ok((fills.items.into_values().collect(), next_cursor))
}

/// One range of keys for each group of `slots`, in a `table` that is ordered by revision.
fn list_group_ranges(
    table: Table,
    slots: &SlotSet,
    first_revision: Revision,
    last_revision: Revision,
) -> Vec<RangeInclusive<HistoryKey>> {
    let mut group_slots = Vec::from_iter(slots.iter());
    group_slots.dedup_by_key(|slot| slot.0 / SLOTS_PER_GROUP);
    let build_range =
        |slot| table.build_key(slot, first_revision.0, 0)..=table.build_key(slot, last_revision.0, u64::MAX);
    group_slots.into_iter().map(build_range).collect()
}

/// Returns the receipts in `slots` that have one of `revisions`, which ascend. It scans all receipts between those.
pub fn find_receipts(
    history: &HistoryReader,
    slots: &SlotSet,
    revisions: &[Revision],
) -> ReadResult<Vec<Receipt>> {
    let mut receipts = Vec::new();
    let Some((&first, &last)) = revisions.first().zip(revisions.last()) else { return Ok(receipts) };
    let view = history.select_revisions(slots, &(first.0..=last.0))?;
    view.scan_ranges(&list_group_ranges(Table::Receipts, slots, first, last), |entry| {
        if revisions.binary_search(&Revision(entry.revision)).is_ok()
            && slots.contains(parse_key(entry.key).0)
        {
            receipts.push(decode_receipt(entry));
        }
        ControlFlow::<()>::Continue(())
    })?;
    Ok(receipts)
}

/// Lists up to `limit` entries of `slots` in a `table` that is ordered by revision, after `after_revision` and up to
/// `revision`. Also returns the revision up to which the list is complete.
pub fn list_by_revision<T>(
    history: &HistoryReader,
    (table, decode_entry): (Table, fn(HistoryEntry<'_>) -> T),
    slots: &SlotSet,
    (after_revision, revision): (Revision, Revision),
    limit: usize,
) -> ReadResult<(Vec<T>, Revision)> {
    if after_revision >= revision {
        return Ok((Vec::new(), revision));
    }
    let (view, last_revision) = history.select_window(slots, after_revision.next()..=revision)?;
    let ranges = list_group_ranges(table, slots, after_revision.next(), last_revision);
    let mut entries = LowestItems::new(limit);
    let insert_entry = |entries: &mut LowestItems<_, _>, entry: HistoryEntry<'_>| {
        !slots.contains(parse_key(entry.key).0) || entries.insert(entry.revision, || decode_entry(entry))
    };
    // Once the page is full, the scan of a group ends at its first entry beyond the page.
    let runs = HistoryView::from_runs(view.list_data_runs().cloned());
    for range in &ranges {
        runs.scan_range(range.clone(), |entry| {
            if insert_entry(&mut entries, entry) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
    }
    view.replace_runs([]).scan_ranges(&ranges, |entry| {
        insert_entry(&mut entries, entry);
        ControlFlow::<()>::Continue(())
    })?;
    let last_revision = entries.next_key.map_or(last_revision, |revision| Revision(revision - 1));
    Ok((entries.items.into_values().collect(), last_revision))
}

pub fn read_receipts(
    history: &HistoryReader,
    slots: &SlotSet,
    after_revision: Revision,
    revision: Revision,
    limit: usize,
    includes_owner_fills: bool,
) -> ReadResult<ShardReply> {
    let (mut receipts, last_revision) = list_by_revision(
        history,
        (Table::Receipts, decode_receipt),
        slots,
        (after_revision, revision),
        limit,
    )?;
    let (owner_fills, last_revision) = match includes_owner_fills {
        true => list_by_revision(
            history,
            (Table::OwnerFills, decode_fill),
            slots,
            (after_revision, last_revision),
            limit,
        )?,
        false => (Vec::new(), last_revision),
    };
    receipts.retain(|receipt| receipt.revision <= last_revision);
    Ok(ShardReply::Receipts { receipts, owner_fills, last_revision })
}
