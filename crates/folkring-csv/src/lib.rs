//! Imports offers from CSV files as spreadsheets save them, and exports offers and fills. Memory grows with the
//! number of members and with the offers of the largest, not with the whole file.
//!
//! File I/O here blocks. Call the asynchronous functions from `block_on`, not from a runtime's worker.

mod cell;
mod earlier_imports;
mod export;
mod format;
mod header;
mod import;
mod known_offers;
mod matching;
mod offer_file;
mod plan;
mod reader;
mod rounded_ids;
mod spelling;
mod spool;
mod steps;
mod time;

pub use export::{OfferExport, export_fills, export_offers};
pub use format::{DateOrder, DecimalSeparator, Encoding, FileFormat};
pub use import::{Import, ImportMode};
pub use offer_file::OfferFile;
pub use plan::{Difference, ImportPlan, ImportReport, ListedOffer, RefusedOffer, RowChange, format_entries};
pub use time::{format_time, parse_time};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Names the row, the column and the cause.
    #[error("{0}")]
    InvalidFile(String),
    #[error(
        "row {row_number}: a concurrent import or another write has given offer {offer_id} other terms or another key; \
         repeat this import to compare the file with that offer"
    )]
    ConcurrentWrite { row_number: u64, offer_id: folkring_book::OfferId },
    #[error(transparent)]
    Io(#[from] std::io::Error),
    #[error(transparent)]
    Csv(#[from] csv::Error),
    #[error(transparent)]
    Cluster(#[from] folkring_client::Error),
}
