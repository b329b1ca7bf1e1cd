//! Writes a replica's offers as columns into a file, which Python maps into every process that needs them.
//!
//! Writing costs less than page faults in a mapping, and a full file system is an error instead of a signal.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use folkring_client::replica::{BookReplica, OfferIndex, ReplicaOffer};
use rayon::prelude::*;

/// A block's offers stay in the processor's cache while its columns are written.
const BLOCK_OFFER_COUNT: OfferIndex = 1 << 13;
const COLUMN_ALIGNMENT: u64 = 64;
/// The copies into one file hold its lock, so further threads would only wait.
const MAX_THREAD_COUNT: usize = 4;

/// A column's name, numpy type, offset in bytes and length in elements.
pub type ColumnLayout = (&'static str, &'static str, u64, u64);

enum Source {
    Offer(fn(&ReplicaOffer) -> u64),
    Want(fn(&folkring_book::Want) -> u64),
    /// One element more than the offers. The first is 0.
    WantOffsets,
}

const COLUMNS: [(&str, &str, Source); 12] = [
    ("offer_id", "<u8", Source::Offer(|offer| offer.offer_id.0)),
    ("version", "<u8", Source::Offer(|offer| offer.version.0)),
    ("member_id", "<u8", Source::Offer(|offer| offer.member_id.0)),
    ("give_good", "<u4", Source::Offer(|offer| offer.give_good.0.into())),
    ("remaining_quantity", "<i8", Source::Offer(ReplicaOffer::remaining_quantity)),
    ("lot_size", "<i8", Source::Offer(ReplicaOffer::lot_size)),
    ("minimum_fill", "<i8", Source::Offer(ReplicaOffer::minimum_fill)),
    ("expires_at_ms", "<i8", Source::Offer(|offer| offer.expires_at().unwrap_or(0))),
    ("want_offsets", "<i8", Source::WantOffsets),
    ("want_good", "<u4", Source::Want(|want| want.good.0.into())),
    ("limit_give", "<i8", Source::Want(|want| want.limit_give)),
    ("limit_receive", "<i8", Source::Want(|want| want.limit_receive)),
];

fn get_element_bytes(numpy_type: &str) -> u64 {
    if numpy_type.ends_with('4') { 4 } else { 8 }
}

fn list_block_offers(book: &BookReplica, block_index: usize) -> impl Iterator<Item = &ReplicaOffer> {
    let first_index = block_index as OfferIndex * BLOCK_OFFER_COUNT;
    (first_index..first_index + BLOCK_OFFER_COUNT).filter_map(|index| book.get_by_index(index))
}

/// `file` must be empty.
pub fn write_columns(book: &BookReplica, file: &File) -> io::Result<Vec<ColumnLayout>> {
    // A forked child would inherit the global pool without its threads.
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().map_err(io::Error::other)?;
    let block_indexes = (0..book.index_limit().div_ceil(BLOCK_OFFER_COUNT) as usize).into_par_iter();
    let count_entries = |block_index| {
        list_block_offers(book, block_index)
            .fold((0, 0), |(offers, wants), offer| (offers + 1, wants + offer.wants().len() as u64))
    };
    let mut starts: Vec<(u64, u64)> = pool.install(|| block_indexes.clone().map(count_entries).collect());
    let (offer_count, want_count) = starts.iter_mut().fold((0, 0), |start, counts| {
        let counts = std::mem::replace(counts, start);
        (start.0 + counts.0, start.1 + counts.1)
    });
    let mut file_bytes = 0;
    let layouts = Vec::from_iter(COLUMNS.iter().map(|(name, numpy_type, source)| {
        let length = match source {
            Source::Offer(_) => offer_count,
            Source::Want(_) => want_count,
            Source::WantOffsets => offer_count + 1,
        };
        let offset = file_bytes;
        file_bytes += (length * get_element_bytes(numpy_type)).next_multiple_of(COLUMN_ALIGNMENT);
        (*name, *numpy_type, offset, length)
    }));
    file.set_len(file_bytes)?;
    let write_block =
        |buffers: &mut _, index| write_block(book, index, starts[index], &layouts, file, buffers);
    pool.install(|| block_indexes.try_for_each_init(Default::default, write_block))?;
    Ok(layouts)
}

fn write_block(
    book: &BookReplica,
    block_index: usize,
    (first_offer, first_want): (u64, u64),
    layouts: &[ColumnLayout],
    file: &File,
    (values, bytes): &mut (Vec<u64>, Vec<u8>),
) -> io::Result<()> {
    let offers = Vec::from_iter(list_block_offers(book, block_index));
    for ((_, _, source), &(_, numpy_type, offset, _)) in COLUMNS.iter().zip(layouts) {
        values.clear();
        let first_element = match source {
            Source::Offer(get_value) => {
                values.extend(offers.iter().copied().map(get_value));
                first_offer
            }
            Source::Want(get_value) => {
                offers.iter().for_each(|offer| values.extend(offer.wants().iter().map(get_value)));
                first_want
            }
            Source::WantOffsets => {
                values.extend(offers.iter().scan(first_want, |end, offer| {
                    *end += offer.wants().len() as u64;
                    Some(*end)
                }));
                first_offer + 1
            }
        };
        // A hole reads as zeros, and most offers have no lot, minimum or expiry.
        if values.iter().all(|&value| value == 0) {
            continue;
        }
        bytes.clear();
        let element_bytes = get_element_bytes(numpy_type);
        match element_bytes {
            4 => bytes.extend(values.iter().flat_map(|&value| (value as u32).to_le_bytes())),
            _ => bytes.extend(values.iter().flat_map(|value| value.to_le_bytes())),
        }
        file.write_all_at(bytes, offset + first_element * element_bytes)?;
    }
    Ok(())
}
