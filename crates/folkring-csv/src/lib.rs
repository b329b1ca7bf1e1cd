//! Imports offers from CSV files as spreadsheets save them, and exports offers and fills, in bounded memory.
//!
//! File I/O here blocks. Call the asynchronous functions from `block_on`, not from a runtime's worker.

mod assignment;
mod cell;
mod edits;
mod export;
mod format;
mod header;
mod id_reservation;
mod import;
mod matching;
mod offer_file;
mod open_offers;
mod plan;
mod post_sequence;
mod posts;
mod reader;
mod request_ids;
mod spool;
mod terms_ids;
mod time;

pub use export::{OfferExport, export_fills, export_offers};
pub use format::{DateOrder, DecimalSeparator, Encoding, FileFormat};
pub use import::{Import, ImportReport};
pub use offer_file::OfferFile;
pub use plan::{Difference, ImportPlan, RowChange};
pub use time::{format_time, parse_time};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Names the row, the column and the cause.
    #[error("{0}")]
    InvalidFile(String),
    #[error(
        "row {row_number}: a concurrent import has posted offer {offer_id} with the same member_id and offer_ref, and \
         with other terms; repeat this import to compare the file with that offer"
    )]
    ConcurrentImport { row_number: u64, offer_id: folkring_book::OfferId },
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Cluster(#[from] folkring_client::Error),
}
