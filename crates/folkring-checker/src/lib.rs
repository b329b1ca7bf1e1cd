//! Checks recorded client histories against Folkring's promises. Shares no code with the server.

pub mod event;
mod format;
mod writer;

pub use format::FORMAT_VERSION;
pub use writer::HistoryWriter;
