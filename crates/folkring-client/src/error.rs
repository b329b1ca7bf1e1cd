//! Failures of connections, reads and streams. A write reports its failure in its `WriteResult` instead.

use folkring_api::get_status_reason;
use folkring_api::v1::Reason;
use tonic::{Code, Status};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, Clone, thiserror::Error)]
#[error("{}: {message}", reason.as_str_name())]
pub struct Error {
    pub reason: Reason,
    pub message: String,
}

impl Error {
    pub fn new(reason: Reason, message: impl ToString) -> Self {
        Self { reason, message: message.to_string() }
    }

    /// Whether the same call may succeed later or on another gateway.
    pub fn is_transient(&self) -> bool {
        self.is_gateway_failure() || matches!(self.reason, Reason::Overloaded | Reason::FutureVersion)
    }

    /// The token of an open stream may have been replaced since, so only a denial of the next stream is final.
    pub(crate) fn from_open_stream(error: impl Into<Self>) -> Self {
        match error.into() {
            Self { reason: Reason::Unauthenticated, message } => {
                Self { reason: Reason::Unavailable, message }
            }
            error => error,
        }
    }

    /// Whether the cluster cannot serve the call now, although the call itself may be valid.
    pub fn is_outage(&self) -> bool {
        self.is_gateway_failure() || self.reason == Reason::Overloaded
    }

    pub(crate) fn is_gateway_failure(&self) -> bool {
        matches!(self.reason, Reason::Unavailable | Reason::Timeout)
    }
}

impl From<Status> for Error {
    fn from(status: Status) -> Self {
        let reason = get_status_reason(&status).unwrap_or(match status.code() {
            Code::Unauthenticated => Reason::Unauthenticated,
            Code::PermissionDenied => Reason::PermissionDenied,
            Code::InvalidArgument | Code::Unimplemented => Reason::InvalidArgument,
            Code::OutOfRange => Reason::RequestTooLarge,
            Code::NotFound => Reason::NotFound,
            Code::ResourceExhausted => Reason::Overloaded,
            _ => Reason::Unavailable,
        });
        let root_cause =
            std::iter::successors(std::error::Error::source(&status), |cause| cause.source()).last();
        match root_cause.filter(|cause| !status.message().ends_with(&cause.to_string())) {
            Some(cause) => Self::new(reason, format!("{}: {cause}", status.message())),
            None => Self::new(reason, status.message()),
        }
    }
}

impl From<folkring_api::ConversionError> for Error {
    fn from(error: folkring_api::ConversionError) -> Self {
        Self::new(Reason::InvalidArgument, format!("the gateway's response cannot be decoded: {error}"))
    }
}
