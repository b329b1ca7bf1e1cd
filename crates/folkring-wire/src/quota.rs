//! What gateways send each other to divide a subject's rate of writes.

use folkring_book::Subject;
use serde::{Deserialize, Serialize};

/// The writes of one subject at one gateway since its previous report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaUsage {
    pub subject: Subject,
    pub attempt_count: u64,
    pub admitted_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct QuotaShare {
    pub subject: Subject,
    /// The writes that all gateways together may still admit at once. It is negative after they have admitted too many.
    pub balance: f64,
    /// The recipient's part of `balance` and of the rate, above 0 and at most 1.
    pub fraction: f64,
}

/// `sent_at_us` is the reporting gateway's monotonic time, which the reply repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum QuotaMessage {
    Report { sent_at_us: u64, usages: Vec<QuotaUsage> },
    Shares { sent_at_us: u64, shares: Vec<QuotaShare> },
}
