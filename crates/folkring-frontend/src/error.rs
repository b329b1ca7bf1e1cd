//! One error type for both protocols, and the mapping from outcomes and reasons to status codes.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use folkring_api::REASON_METADATA_KEY;
use folkring_api::v1::{Outcome, Reason};
use tonic::Code;
use tonic::metadata::MetadataValue;

use crate::json::create_json_response;

/// Messages quote client input, so their length needs a bound.
const MAX_MESSAGE_BYTES: usize = 600;

pub type ApiResult<T> = Result<T, ApiError>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ApiError {
    pub reason: Reason,
    pub message: String,
}

impl From<folkring_feed::InvalidArgument> for ApiError {
    fn from(error: folkring_feed::InvalidArgument) -> Self {
        Self::invalid_argument(error.0)
    }
}

impl ApiError {
    pub fn new(reason: Reason, message: impl Into<String>) -> Self {
        Self { reason, message: truncate_text(message.into(), MAX_MESSAGE_BYTES) }
    }

    pub fn invalid_argument(message: impl Into<String>) -> Self {
        Self::new(Reason::InvalidArgument, message)
    }

    /// Returns `Unspecified` for an error that says nothing about a request id.
    pub fn get_outcome(&self) -> Outcome {
        match self.reason {
            Reason::InvalidArgument | Reason::RequestTooLarge => Outcome::Rejected,
            // Another token of the same subject can commit the id that this one may not send.
            Reason::PermissionDenied | Reason::FutureVersion | Reason::Overloaded | Reason::Unavailable => {
                Outcome::Refused
            }
            Reason::Timeout | Reason::IdExpired => Outcome::Unknown,
            _ => Outcome::Unspecified,
        }
    }

    pub fn to_write_result(&self) -> folkring_api::v1::WriteResult {
        folkring_api::v1::WriteResult {
            outcome: self.get_outcome().into(),
            reason: self.reason.into(),
            message: self.message.clone(),
            ..Default::default()
        }
    }
}

pub fn truncate_text(mut text: String, max_bytes: usize) -> String {
    if text.len() > max_bytes {
        text.truncate(text.floor_char_boundary(max_bytes));
        text.push_str("...");
    }
    text
}

pub fn get_http_status(outcome: Outcome, reason: Reason) -> StatusCode {
    match (outcome, reason) {
        (Outcome::Committed | Outcome::Valid, _) => StatusCode::OK,
        (_, Reason::IdExpired | Reason::RevisionExpired) => StatusCode::GONE,
        (Outcome::Unknown, _) => StatusCode::GATEWAY_TIMEOUT,
        (_, Reason::Unauthenticated) => StatusCode::UNAUTHORIZED,
        (_, Reason::PermissionDenied) => StatusCode::FORBIDDEN,
        (_, Reason::Overloaded | Reason::QuotaExceeded) => StatusCode::TOO_MANY_REQUESTS,
        (Outcome::Refused, _) => StatusCode::SERVICE_UNAVAILABLE,
        (_, Reason::RequestTooLarge) => StatusCode::PAYLOAD_TOO_LARGE,
        (_, Reason::InvalidArgument | Reason::DuplicateOffer) => StatusCode::BAD_REQUEST,
        (_, Reason::OfferNotFound | Reason::NotFound) => StatusCode::NOT_FOUND,
        _ => StatusCode::CONFLICT,
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = get_http_status(self.get_outcome(), self.reason);
        let mut response = create_json_response(status, &self.to_write_result());
        if status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl From<ApiError> for tonic::Status {
    fn from(error: ApiError) -> Self {
        let code = match error.reason {
            Reason::InvalidArgument | Reason::RequestTooLarge => Code::InvalidArgument,
            Reason::Unauthenticated => Code::Unauthenticated,
            Reason::PermissionDenied => Code::PermissionDenied,
            Reason::NotFound | Reason::OfferNotFound => Code::NotFound,
            Reason::Overloaded => Code::ResourceExhausted,
            Reason::Unavailable | Reason::FutureVersion => Code::Unavailable,
            Reason::RevisionExpired | Reason::IdExpired => Code::OutOfRange,
            Reason::Timeout => Code::DeadlineExceeded,
            _ => Code::FailedPrecondition,
        };
        let mut status = Self::new(code, error.message);
        status
            .metadata_mut()
            .insert(REASON_METADATA_KEY, MetadataValue::from_static(error.reason.as_str_name()));
        status
    }
}
