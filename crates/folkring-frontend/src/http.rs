//! Routes HTTP/JSON requests. Each handler builds the schema's request from the path, query and body.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, get, on, post};
use axum::{Extension, Router};
use bytes::Bytes;
use folkring_api::v1::tagged_write::Operation;
use folkring_api::v1::{self, Reason};
use folkring_book::Revision;
use futures::{Stream, StreamExt};
use serde::de::DeserializeOwned;

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult, get_http_status};
use crate::feed::{FeedFormat, encode_error_event};
use crate::fleets::BufferReservation;
use crate::json::{
    check_required_ids, create_json_response, create_read_response, decode_body, decode_query, read_body,
    track_body,
};
use crate::scrape::ScrapeScope;
use crate::timing::add_timing_header;

type SharedService = State<Arc<Service>>;
/// The listener attaches it to every request.
type Authentication = Extension<ApiResult<Arc<Caller>>>;

/// A route that passes its query parameters, and optionally the id in its path, to a method of [`Service`].
macro_rules! get_route {
    ($method:ident $(, $request:ty, $id_field:ident)?) => {
        get(async |service: SharedService, Extension(caller): Authentication, uri: Uri| {
            let caller = caller?;
            let request = decode_query(&uri)?;
            $(
                let mut request: $request = request;
                apply_path_id(&uri, stringify!($id_field), &mut request.$id_field)?;
            )?
            let response = service.authenticator.authorize_result(&caller, service.$method(&caller, request));
            create_read_response(&service, &caller, None, response.await?).await
        })
    };
}

/// A route that passes its body, which may be empty, and optionally the id in its path, to a method of [`Service`].
macro_rules! post_route {
    ($method:ident $(, $request:ty, $id_field:ident)?) => {
        post(async |service: SharedService, request: Request| {
            let (caller, _uri, body) = read_request(request).await?;
            let request = if body.is_empty() { Default::default() } else { decode_body(&body)? };
            $(
                let mut request: $request = request;
                apply_path_id(&_uri, stringify!($id_field), &mut request.$id_field)?;
            )?
            ApiResult::Ok(create_json_response(StatusCode::OK, &service.$method(&caller, request).await?))
        })
    };
}

/// A path, the schema's method that it serves, and its handler.
type Route = (&'static str, &'static str, MethodRouter<Arc<Service>>);

/// A key may contain slashes, whether or not they are percent-encoded.
const KEYED_OFFER_PATH: &str = "/v1/members/{member_id}/offers/{*offer_key}";

/// For a quota that time alone does not restore.
const DEFAULT_RETRY_AFTER_S: u32 = 5;

/// The routes of each HTTP method: the source of both the router and the OpenAPI description.
pub fn list_routes() -> [(&'static str, Vec<Route>); 3] {
    let put_routes =
        vec![(KEYED_OFFER_PATH, "PutOffer", create_write_route(MethodFilter::PUT, Operation::Put))];
    [("get", list_get_routes()), ("post", list_post_routes()), ("put", put_routes)]
}

fn list_post_routes() -> Vec<Route> {
    const POST: MethodFilter = MethodFilter::POST;
    vec![
        ("/v1/offers", "PostOffer", create_write_route(POST, Operation::Post)),
        ("/v1/offers/{offer_id}/edit", "EditOffer", create_write_route(POST, Operation::Edit)),
        ("/v1/offers/{offer_id}/fill", "FillOffer", create_write_route(POST, Operation::Fill)),
        ("/v1/offers/{offer_id}/cancel", "CancelOffer", create_write_route(POST, Operation::Cancel)),
        (
            "/v1/members/{member_id}/cancel-all",
            "CancelAllOffers",
            create_write_route(POST, Operation::CancelAll),
        ),
        ("/v1/proposals", "SubmitProposal", create_write_route(POST, Operation::Propose)),
        ("/v1/offers/lookup", "GetOffers", post(look_up_offers)),
        ("/v1/cluster/commands", "RunAdminCommand", post_route!(run_admin_command)),
        ("/v1/tokens/revoke", "RevokeToken", post_route!(revoke_token)),
        ("/v1/market/halt", "HaltMarket", post_route!(halt_market)),
        ("/v1/market/resume", "ResumeMarket", post_route!(resume_market)),
        (
            "/v1/members/{member_id}/suspend",
            "SuspendMember",
            post_route!(suspend_member, v1::MemberRequest, member_id),
        ),
        (
            "/v1/members/{member_id}/resume",
            "ResumeMember",
            post_route!(resume_member, v1::MemberRequest, member_id),
        ),
        ("/v1/quotas", "SetQuota", post_route!(set_quota)),
    ]
}

fn list_get_routes() -> Vec<Route> {
    vec![
        ("/v1/offers", "GetOffers", get_route!(get_offers)),
        ("/v1/proposals/{*proposal_id}", "GetProposal", get(get_proposal)),
        ("/v1/snapshot", "GetSnapshot", get(get_snapshot)),
        ("/v1/changes", "StreamFeed", get(stream_changes)),
        (
            "/v1/members/{member_id}/offers",
            "ListMemberOffers",
            get_route!(list_member_offers, v1::ListMemberOffersRequest, member_id),
        ),
        (
            "/v1/members/{member_id}/fills",
            "ListMemberFills",
            get_route!(list_member_fills, v1::ListMemberFillsRequest, member_id),
        ),
        ("/v1/members/{member_id}/events", "StreamMemberEvents", get(stream_member_events)),
        (KEYED_OFFER_PATH, "GetOfferByKey", get(get_offer_by_key)),
        ("/v1/fills", "ListFills", get_route!(list_fills)),
        ("/v1/fills/stream", "ReadFillStream", get_route!(read_fill_stream)),
        ("/v1/receipts", "ListReceipts", get_route!(list_receipts)),
        ("/v1/gateways", "ListGateways", get_route!(list_gateways)),
        ("/v1/identity", "GetIdentity", get_route!(get_identity)),
        ("/v1/fleets", "GetFleetStatistics", get_route!(get_fleet_statistics)),
        ("/v1/activity", "GetActivity", get_route!(get_activity)),
        ("/v1/cluster", "GetClusterStatus", get_route!(get_cluster_status)),
        ("/v1/controls", "GetControls", get_route!(get_controls)),
    ]
}

pub fn create_router(service: Arc<Service>) -> Router {
    let routes = list_routes().into_iter().flat_map(|(_, routes)| routes);
    routes
        .fold(crate::console::create_router(), |router, (path, _, handler)| router.route(path, handler))
        .route(
            "/healthz",
            get(async |service: SharedService| service.check_health().await.map(create_probe_response)),
        )
        .route(
            "/readyz",
            get(async |service: SharedService| {
                service.check_machine_readiness().await.map(create_probe_response)
            }),
        )
        .route("/metrics", get(get_gateway_metrics))
        .route("/metrics/cluster", get(get_cluster_metrics))
        .route("/metrics/targets", create_discovery_route(ScrapeScope::Gateway))
        .route("/metrics/cluster/targets", create_discovery_route(ScrapeScope::Cluster))
        .fallback(async |request: Request| refuse_route(StatusCode::NOT_FOUND, request).await)
        .method_not_allowed_fallback(async |request: Request| {
            refuse_route(StatusCode::METHOD_NOT_ALLOWED, request).await
        })
        .with_state(service)
}

/// Reads the body before any check, so that an error response leaves the connection usable.
async fn read_request(request: Request) -> ApiResult<(Arc<Caller>, Uri, Vec<u8>)> {
    let (mut parts, body) = request.into_parts();
    let caller: ApiResult<Arc<Caller>> =
        parts.extensions.remove().expect("the listener authenticates every request");
    let reservation = caller.as_ref().ok().map(|caller| BufferReservation::new(caller.fleet.clone()));
    let body = read_body(body, reservation).await;
    let caller = caller?;
    // Ignoring `?dry_run=true` would clear the loop.
    if let Some(query) = parts.uri.query().filter(|query| !query.is_empty()) {
        return Err(ApiError::invalid_argument(format!(
            "query {query:?} is not allowed; send fields in the body"
        )));
    }
    Ok((caller, parts.uri, body?))
}

fn create_write_route<T: DeserializeOwned + Send + 'static>(
    method: MethodFilter,
    create_operation: fn(T) -> Operation,
) -> MethodRouter<Arc<Service>> {
    on(method, move |service: SharedService, request: Request| async move {
        let (caller, uri, body) = read_request(request).await?;
        let mut operation = create_operation(decode_body(&body)?);
        match &mut operation {
            Operation::Edit(v1::EditOfferRequest { offer_id, .. })
            | Operation::Fill(v1::FillOfferRequest { offer_id, .. })
            | Operation::Cancel(v1::CancelOfferRequest { offer_id, .. }) => {
                apply_path_id(&uri, "offer_id", offer_id)?
            }
            Operation::CancelAll(request) => apply_path_id(&uri, "member_id", &mut request.member_id)?,
            Operation::Put(request) => apply_path_key(&uri, &mut request.member_id, &mut request.offer_key)?,
            Operation::Post(_) | Operation::Propose(_) => {}
        }
        check_required_ids(&operation, &body)?;
        let (result, stage_times) = service.submit_write(&caller, operation).await?;
        let response = track_body(service.create_reservation(&caller), create_write_response(result));
        ApiResult::Ok(add_timing_header(response, &stage_times))
    })
}

fn create_write_response(result: v1::WriteResult) -> Response {
    let mut response = create_json_response(get_http_status(result.outcome(), result.reason()), &result);
    if result.reason() == Reason::QuotaExceeded {
        let retry_after_s = result.retry_after_s.unwrap_or(DEFAULT_RETRY_AFTER_S);
        response.headers_mut().insert(header::RETRY_AFTER, retry_after_s.into());
    }
    response
}

/// Refuses the complete `response` of a read if the caller has too many unread ones.
fn limit_response(service: &Service, caller: &Caller, response: Response) -> ApiResult<Response> {
    caller.fleet.check_unread_responses()?;
    Ok(track_body(service.create_reservation(caller), response))
}

/// Returns the rest of a path after `/v1/COLLECTION/`.
fn get_resource_path(uri: &Uri) -> &str {
    uri.path().splitn(4, '/').last().unwrap_or_default()
}

/// Sets `field` to the id in the path. The body or query may repeat the id but not contradict it.
fn apply_path_id(uri: &Uri, name: &str, field: &mut u64) -> ApiResult<()> {
    let text = get_resource_path(uri).split('/').next().unwrap_or_default();
    let id = text.parse().map_err(|_| {
        ApiError::invalid_argument(format!("{name} {text:?} in the path is not an unsigned 64-bit integer"))
    })?;
    if *field != 0 && *field != id {
        return Err(ApiError::invalid_argument(format!(
            "{name} {field} differs from {name} {id} in the path"
        )));
    }
    *field = id;
    Ok(())
}

/// Like [`apply_path_id`], for both parameters of [`KEYED_OFFER_PATH`].
fn apply_path_key(uri: &Uri, member_id: &mut u64, offer_key: &mut String) -> ApiResult<()> {
    apply_path_id(uri, "member_id", member_id)?;
    let path_key =
        decode_path_text("offer_key", get_resource_path(uri).splitn(3, '/').last().unwrap_or_default())?;
    if !offer_key.is_empty() && *offer_key != path_key {
        return Err(ApiError::invalid_argument(format!(
            "offer_key {offer_key:?} differs from offer_key {path_key:?} in the path"
        )));
    }
    *offer_key = path_key;
    Ok(())
}

fn decode_path_text(name: &str, encoded: &str) -> ApiResult<String> {
    let text = percent_encoding::percent_decode_str(encoded).decode_utf8();
    text.map(Into::into).map_err(|_| ApiError::invalid_argument(format!("{name} {encoded:?} is not UTF-8")))
}

async fn get_offer_by_key(
    service: SharedService,
    Extension(caller): Authentication,
    uri: Uri,
) -> ApiResult<Response> {
    let caller = caller?;
    let mut request: v1::GetOfferByKeyRequest = decode_query(&uri)?;
    apply_path_key(&uri, &mut request.member_id, &mut request.offer_key)?;
    let response =
        service.authenticator.authorize_result(&caller, service.get_offer_by_key(&caller, request));
    create_read_response(&service, &caller, None, response.await?).await
}

/// The form of `GET /v1/offers` for more ids than a URL can hold.
async fn look_up_offers(service: SharedService, request: Request) -> ApiResult<Response> {
    let (caller, _, body) = read_request(request).await?;
    let response =
        service.authenticator.authorize_result(&caller, service.get_offers(&caller, decode_body(&body)?));
    create_read_response(&service, &caller, None, response.await?).await
}

async fn get_snapshot(
    service: SharedService,
    Extension(caller): Authentication,
    uri: Uri,
) -> ApiResult<Response> {
    let caller = caller?;
    let read = service.get_snapshot(&caller, decode_query(&uri)?);
    let page = service.authenticator.authorize_result(&caller, read).await?;
    create_read_response(&service, &caller, Some(Revision(page.revision)), page).await
}

async fn get_proposal(
    service: SharedService,
    Extension(caller): Authentication,
    uri: Uri,
) -> ApiResult<Response> {
    let caller = caller?;
    let proposal_id = decode_path_text("proposal_id", get_resource_path(&uri))?;
    let request = v1::GetProposalRequest { proposal_id, ..decode_query(&uri)? };
    let result = service.get_proposal(&caller, request).await?;
    limit_response(&service, &caller, create_write_response(result))
}

async fn stream_changes(
    State(service): SharedService,
    Extension(caller): Authentication,
    uri: Uri,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let caller = caller?;
    let mut request = v1::StreamFeedRequest { include_client_references: true, ..decode_query(&uri)? };
    request.after_revision = parse_last_event_id(&headers)?.or(request.after_revision);
    let events = service.clone().stream_feed(caller.clone(), request, FeedFormat::ServerSentEvents).await?;
    Ok(create_event_response(service.watch_feed(caller, events)))
}

async fn stream_member_events(
    State(service): SharedService,
    Extension(caller): Authentication,
    uri: Uri,
    headers: HeaderMap,
) -> ApiResult<Response> {
    let caller = caller?;
    let mut request: v1::StreamMemberEventsRequest = decode_query(&uri)?;
    apply_path_id(&uri, "member_id", &mut request.member_id)?;
    request.after_revision = parse_last_event_id(&headers)?.or(request.after_revision);
    let events = service.clone().stream_member_events(caller.clone(), request, FeedFormat::ServerSentEvents);
    Ok(create_event_response(service.watch_feed(caller, events.await?)))
}

/// An event source that reconnects repeats its URL and adds the id of the last event.
fn parse_last_event_id(headers: &HeaderMap) -> ApiResult<Option<u64>> {
    let Some(event_id) = headers.get("last-event-id") else { return Ok(None) };
    let revision = event_id.to_str().ok().and_then(|text| text.parse().ok());
    let create_error =
        || ApiError::invalid_argument(format!("header Last-Event-ID {event_id:?} is not a revision"));
    revision.map(Some).ok_or_else(create_error)
}

fn create_event_response(events: impl Stream<Item = ApiResult<Bytes>> + Send + 'static) -> Response {
    let events = events.map(|event| {
        Ok::<_, std::convert::Infallible>(event.unwrap_or_else(|error| encode_error_event(&error)))
    });
    let headers = [(header::CONTENT_TYPE, "text/event-stream"), (header::CACHE_CONTROL, "no-store")];
    (headers, Body::from_stream(events)).into_response()
}

fn create_probe_response((): ()) -> Response {
    create_json_response(StatusCode::OK, &serde_json::json!({ "status": "SERVING" }))
}

const METRICS_HEADERS: [(header::HeaderName, &str); 1] =
    [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];

async fn get_gateway_metrics(
    service: SharedService,
    Extension(caller): Authentication,
) -> ApiResult<Response> {
    let caller = caller?;
    let text = service.encode_gateway_metrics(&caller).await?;
    limit_response(&service, &caller, (METRICS_HEADERS, text).into_response())
}

async fn get_cluster_metrics(
    service: SharedService,
    Extension(caller): Authentication,
) -> ApiResult<Response> {
    let caller = caller?;
    let text = service.encode_cluster_metrics(&caller).await?;
    limit_response(&service, &caller, (METRICS_HEADERS, text).into_response())
}

fn create_discovery_route(scope: ScrapeScope) -> MethodRouter<Arc<Service>> {
    get(move |service: SharedService, Extension(caller): Authentication| async move {
        ApiResult::Ok(create_json_response(StatusCode::OK, &service.list_scrape_targets(&*caller?, scope)?))
    })
}

async fn refuse_route(status: StatusCode, request: Request) -> Response {
    let method = request.method();
    let message = format!("no route has method {method} and path {:?}", request.uri().path());
    let _ = read_body(request.into_body(), None).await;
    (status, ApiError::new(Reason::NotFound, message)).into_response()
}
