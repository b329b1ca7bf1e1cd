//! Operator commands, which the leader turns into changes of the cluster map.

use folkring_book::{Subject, UnixMillis};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminCommand {
    RevokeToken { token_id: String, expires_at: UnixMillis },
    RevokeSubject { subject: Subject, issued_before: UnixMillis },
}

/// The committed map version that reflects the command, or why the command is invalid. Commands are
/// idempotent, because the gateway repeats them after a timeout.
pub type AdminResult = Result<u64, String>;
