//! Decodes JSON bodies and query strings into schema messages, with errors that name the field and value.
//!
//! The generated deserializers report neither ("invalid digit found in string"), and tracking the path costs time.
//! So only a body that fails is decoded a second time, to find the path and the value at that path.

mod offer_page;

use std::any::Any;
use std::cell::LazyCell;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::http::{HeaderValue, StatusCode, Uri, header};
use axum::response::Response;
use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Reason};
use folkring_book::Revision;
use http_body_util::BodyExt;
use prost::Message;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use serde_path_to_error::{Path, Segment};

use crate::Service;
use crate::auth::Caller;
use crate::background::{PacedBuffer, Urgency};
use crate::error::{ApiError, ApiResult, truncate_text};
use crate::fleets::BufferReservation;
use crate::response_limit::ResponseReservation;

pub const MAX_BODY_BYTES: usize = 1 << 20;
/// Closing a socket with unread input resets the connection, and the client never sees the error. So an unused
/// body is discarded up to this size before the response is sent.
const MAX_DISCARDED_BYTES: usize = 128 << 20;
pub const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUOTED_VALUE_BYTES: usize = 80;
/// An estimate, for a response that is not yet serialized.
const JSON_BYTES_PER_PROTOBUF_BYTE: usize = 6;

pub fn create_json_response(status: StatusCode, value: &impl Serialize) -> Response {
    let mut encoded = Vec::with_capacity(1024);
    serde_json::to_writer(&mut encoded, value).expect("responses hold only valid enum values and times");
    wrap_json_body(status, encoded)
}

/// Like [`create_json_response`], for a `value` that can be large. `revision` is that of a listing which expires with it.
pub async fn create_read_response(
    service: &Service,
    caller: &Caller,
    revision: Option<Revision>,
    value: impl Message + Serialize + 'static,
) -> ApiResult<Response> {
    let (mut buffer, mut reservation) = (PacedBuffer::new(None), service.create_reservation(caller));
    if write_response(&mut buffer, &value).is_ok() {
        reservation.reserve_bytes(buffer.bytes.len())?;
        return Ok(track_body(reservation, wrap_json_body(StatusCode::OK, buffer.bytes)));
    }
    reservation.reserve_bytes(value.encoded_len() * JSON_BYTES_PER_PROTOBUF_BYTE)?;
    let encoded = service.run_background_job(Urgency::from_response(&value, revision), move |pacer| {
        let mut buffer = PacedBuffer::new(Some(pacer));
        write_response(&mut buffer, &value).expect("responses hold only valid enum values and times");
        buffer.bytes
    });
    Ok(track_body(reservation, wrap_json_body(StatusCode::OK, encoded.await?)))
}

fn write_response(buffer: &mut PacedBuffer, value: &(impl Serialize + 'static)) -> std::io::Result<()> {
    match (value as &dyn Any).downcast_ref() {
        Some(page) => offer_page::write_offer_page(buffer, page),
        None => Ok(serde_json::to_writer(buffer, value)?),
    }
}

/// Reserves the size of `response`, which must not be a stream, until it is sent.
pub fn track_body(reservation: ResponseReservation, response: Response) -> Response {
    let byte_count = response.body().size_hint().lower() as usize;
    reservation.attach_to_response(response, byte_count)
}

fn wrap_json_body(status: StatusCode, encoded: Vec<u8>) -> Response {
    let mut response = Response::new(Body::from(encoded));
    *response.status_mut() = status;
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
    response
}

/// Without `reservation` the content is discarded, so that a caller without a token can hold no memory.
pub async fn read_body(mut body: Body, mut reservation: Option<BufferReservation>) -> ApiResult<Vec<u8>> {
    let mut content = Vec::new();
    let mut byte_count = 0;
    let read_frames = async {
        while byte_count <= MAX_DISCARDED_BYTES
            && let Some(frame) = body.frame().await
        {
            let frame = frame.map_err(|error| {
                ApiError::new(Reason::Unavailable, format!("body is incomplete: {error}"))
            })?;
            let data = frame.into_data().unwrap_or_default();
            byte_count += data.len();
            if byte_count <= MAX_BODY_BYTES
                && let Some(reservation) = &mut reservation
            {
                reservation.grow_to(byte_count)?;
                content.extend_from_slice(&data);
            }
        }
        Ok(())
    };
    match tokio::time::timeout(BODY_TIMEOUT, read_frames).await {
        _ if byte_count > MAX_BODY_BYTES => Err(ApiError::new(
            Reason::RequestTooLarge,
            format!("body of at least {byte_count} bytes exceeds the limit of {MAX_BODY_BYTES} bytes"),
        )),
        Ok(result) => result.map(|()| content),
        Err(_) => Err(create_body_timeout_error()),
    }
}

pub fn create_body_timeout_error() -> ApiError {
    ApiError::new(Reason::Unavailable, format!("body did not arrive within {BODY_TIMEOUT:?}"))
}

pub fn decode_body<T: DeserializeOwned>(body: &[u8]) -> ApiResult<T> {
    if let Ok(message) = serde_json::from_slice(body) {
        return Ok(message);
    }
    let mut document: Value = serde_json::from_slice(body).map_err(|error| {
        let text = truncate_text(String::from_utf8_lossy(body).into_owned(), MAX_QUOTED_VALUE_BYTES);
        ApiError::invalid_argument(format!("body {text:?} is not valid JSON: {error}"))
    })?;
    // The text is decoded again, not `document`, which has lost duplicate keys.
    serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_slice(body)).or_else(|error| {
        // The proto3 mapping reads null as an omitted field; the generated code does so only for optional fields.
        if find_value(&document, error.path()) == Some(&Value::Null) && !is_unknown_field(error.inner()) {
            remove_null_fields(&mut document);
            return decode_document(&document);
        }
        Err(describe_error(&document, &error))
    })
}

/// The schema reads an omitted id as 0, which is a valid member and a valid good. `body` must spell it out.
pub fn check_required_ids(operation: &Operation, body: &[u8]) -> ApiResult<()> {
    let document = LazyCell::new(|| serde_json::from_slice::<Value>(body).unwrap_or_default());
    let is_omitted = |spellings: [&str; 2]| spellings.iter().all(|name| document[name].is_null());
    let omitted_field = match operation {
        Operation::Post(v1::PostOfferRequest { member_id: 0, .. })
        | Operation::Edit(v1::EditOfferRequest { member_id: 0, .. })
        | Operation::Fill(v1::FillOfferRequest { member_id: 0, .. })
        | Operation::Cancel(v1::CancelOfferRequest { member_id: 0, .. })
            if is_omitted(["member_id", "memberId"]) =>
        {
            Some("member_id".to_owned())
        }
        Operation::Post(v1::PostOfferRequest { give_good: 0, .. })
        | Operation::Put(v1::PutOfferRequest { give_good: 0, .. })
            if is_omitted(["give_good", "giveGood"]) =>
        {
            Some("give_good".to_owned())
        }
        Operation::Post(v1::PostOfferRequest { wants, .. })
        | Operation::Put(v1::PutOfferRequest { wants, .. })
        | Operation::Edit(v1::EditOfferRequest { wants, .. }) => (wants.iter().enumerate())
            .find(|(index, want)| want.good == 0 && document["wants"][index]["good"].is_null())
            .map(|(index, _)| format!("wants[{index}].good")),
        _ => None,
    };
    omitted_field.map_or(Ok(()), |field| Err(ApiError::invalid_argument(format!("{field} is required"))))
}

/// `offer_ids` and `goods` are the repeated parameters. Each of their occurrences takes a comma-separated list.
pub fn decode_query<T: DeserializeOwned>(uri: &Uri) -> ApiResult<T> {
    let mut fields = serde_json::Map::new();
    for (name, text) in form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes()) {
        if matches!(&*name, "offer_ids" | "goods") {
            let list = fields.entry(name).or_insert(Value::Array(Vec::new()));
            list.as_array_mut()
                .expect("the field is a list")
                .extend(text.split_terminator(',').map(Value::from));
        } else if fields.insert(name.to_string(), parse_parameter(&name, &text)).is_some() {
            return Err(ApiError::invalid_argument(format!(
                "parameter {name} is repeated with value {text:?}"
            )));
        }
    }
    decode_document(&Value::Object(fields))
}

/// The JSON mapping accepts a number as a string, but not a boolean.
fn parse_parameter(name: &str, text: &str) -> Value {
    match text.parse::<bool>() {
        Ok(value) if name == "whole_cluster" => value.into(),
        _ => text.into(),
    }
}

fn decode_document<T: DeserializeOwned>(document: &Value) -> ApiResult<T> {
    serde_path_to_error::deserialize(document).map_err(|error| describe_error(document, &error))
}

fn describe_error(document: &Value, error: &serde_path_to_error::Error<serde_json::Error>) -> ApiError {
    let path = error.path();
    let field = if path.iter().len() == 0 { "body".to_owned() } else { path.to_string() };
    let field = truncate_text(field, MAX_QUOTED_VALUE_BYTES);
    let value =
        truncate_text(find_value(document, path).unwrap_or(document).to_string(), MAX_QUOTED_VALUE_BYTES);
    let cause = folkring_api::describe_json_error(error.inner());
    ApiError::invalid_argument(format!("{field} with value {value} is invalid: {cause}"))
}

fn is_unknown_field(error: &serde_json::Error) -> bool {
    error.to_string().starts_with("unknown field")
}

fn find_value<'a>(document: &'a Value, path: &Path) -> Option<&'a Value> {
    path.iter().try_fold(document, |value, segment| match segment {
        Segment::Seq { index } => value.get(index),
        Segment::Map { key } => value.get(key),
        Segment::Enum { .. } | Segment::Unknown => Some(value),
    })
}

/// The recursion is bounded by the parser's nesting limit of 128.
fn remove_null_fields(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|_, field| !field.is_null());
            fields.values_mut().for_each(remove_null_fields);
        }
        Value::Array(elements) => elements.iter_mut().for_each(remove_null_fields),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_field_and_value_of_invalid_body() {
        let nested_body = "[".repeat(100_000);
        for (body, expected) in [
            (r#"{"quantity": -5}"#, "quantity with value -5 is invalid: expected an unsigned integer"),
            (r#"{"quantity": 1.5}"#, "quantity with value 1.5"),
            (r#"{"wants": [{}, {"good": "4294967296"}]}"#, r#"wants[1].good with value "4294967296""#),
            (r#"{"colour": null}"#, "colour with value null is invalid: unknown field"),
            (r#"{"expires_at": "tomorrow"}"#, r#"expires_at with value "tomorrow""#),
            (r#"{"quantity": 1, "quantity": 2}"#, "duplicate field `quantity`"),
            ("[1]", "body with value [1]"),
            ("null", "body with value null"),
            ("{} x", "is not valid JSON"),
            (&nested_body, "recursion limit exceeded"),
        ] {
            let error = decode_body::<v1::PostOfferRequest>(body.as_bytes()).unwrap_err();
            assert!(error.message.contains(expected), "{} lacks {expected}", error.message);
        }
    }

    #[test]
    fn reads_null_as_omitted_field() {
        let request: v1::PostOfferRequest = decode_body(br#"{"lot_size": null, "quantity": "7"}"#).unwrap();
        assert_eq!(request, v1::PostOfferRequest { quantity: 7, ..Default::default() });
    }

    #[test]
    fn decodes_query_parameters() {
        let decode = |uri: &'static str| decode_query::<v1::GetOffersRequest>(&Uri::from_static(uri));
        let expected = v1::GetOffersRequest { offer_ids: vec![1, 2, 3], revision: Some(0) };
        assert_eq!(decode("/?offer_ids=1,2%2C3&revision=0"), Ok(expected.clone()));
        assert_eq!(decode("/?offer_ids=1%2C2&revision=0&offer_ids=3"), Ok(expected));
        assert!(decode("/?offer_ids=1,x").unwrap_err().message.starts_with(r#"offer_ids[1] with value "x""#));
        assert!(decode("/?revision=1&revision=2").unwrap_err().message.contains("revision is repeated"));
    }
}
