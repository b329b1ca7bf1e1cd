//! Routes gRPC calls: the `ClearingHouse` service, health checks and reflection.

use std::sync::Arc;

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use folkring_api::FILE_DESCRIPTOR_SET;
use folkring_api::v1::clearing_house_server::SERVICE_NAME;
use folkring_api::v1::tagged_write::Operation;
use folkring_feed::encoding::Encoding;
use futures::stream;
use prost::Message;
use tonic::metadata::MetadataValue;
use tonic::service::Routes;
use tonic_health::ServingStatus;
use tonic_health::server::HealthReporter;
use tower::ServiceExt;

use crate::Service;
use crate::auth::Caller;
use crate::background::{STEP_BYTES, Urgency};
use crate::core_link::withdrawal::Phase;
use crate::error::ApiResult;
use crate::feed::FeedFormat;
use crate::fleets::BufferReservation;
use crate::grpc_framing::{MessageReader, create_response, encode_message};
use crate::timing::add_timing_header;

const HEALTH_SERVICE_NAME: &str = tonic_health::pb::health_server::SERVICE_NAME;

pub struct Router {
    service: Arc<Service>,
    standard_routes: Routes,
}

impl Router {
    pub fn new(service: Arc<Service>) -> Self {
        let (reporter, health_service) = tonic_health::server::health_reporter();
        tokio::spawn(report_health(reporter, service.clone()));
        let configure_reflection = || {
            tonic_reflection::server::Builder::configure()
                .register_encoded_file_descriptor_set(FILE_DESCRIPTOR_SET)
                .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
        };
        let standard_routes = Routes::new(health_service)
            .add_service(configure_reflection().build_v1().expect("the descriptors are valid"))
            .add_service(configure_reflection().build_v1alpha().expect("the descriptors are valid"));
        Self { service, standard_routes: standard_routes.prepare() }
    }

    pub async fn route_call(self: Arc<Self>, request: Request, caller: ApiResult<Arc<Caller>>) -> Response {
        let uri = request.uri().clone();
        let (service_name, method) = uri.path().trim_start_matches('/').split_once('/').unwrap_or_default();
        let encoding = request.headers().get("grpc-encoding");
        let result = match caller {
            Ok(_) if let Some(encoding) = encoding.filter(|encoding| *encoding != "identity") => {
                let mut status = tonic::Status::unimplemented(format!(
                    "grpc-encoding {:.40} is not supported",
                    format!("{encoding:?}")
                ));
                status.metadata_mut().insert("grpc-accept-encoding", MetadataValue::from_static("identity"));
                Ok(status.into_http())
            }
            Ok(caller) if service_name == SERVICE_NAME => {
                let reader =
                    MessageReader::new(request.into_body(), BufferReservation::new(caller.fleet.clone()));
                self.call_method(method, caller, reader).await
            }
            Err(error) if service_name != HEALTH_SERVICE_NAME => Err(error),
            _ => {
                if service_name == HEALTH_SERVICE_NAME {
                    self.service.core.withdrawal.record_health_check();
                }
                Ok(self.standard_routes.clone().oneshot(request).await.into_response())
            }
        };
        result.unwrap_or_else(|error| tonic::Status::from(error).into_http())
    }

    async fn call_method(
        &self,
        method: &str,
        caller: Arc<Caller>,
        reader: MessageReader,
    ) -> ApiResult<Response> {
        if method == "StreamWrites" {
            let results = self.service.clone().stream_writes(caller.clone(), reader);
            return Ok(create_response(self.service.clone().watch_stream(caller, results)));
        }
        let request = reader.read_request().await?;
        let operation = match method {
            "PostOffer" => Operation::Post(Message::decode(request)?),
            "PutOffer" => Operation::Put(Message::decode(request)?),
            "EditOffer" => Operation::Edit(Message::decode(request)?),
            "FillOffer" => Operation::Fill(Message::decode(request)?),
            "CancelOffer" => Operation::Cancel(Message::decode(request)?),
            "CancelAllOffers" => Operation::CancelAll(Message::decode(request)?),
            "SubmitProposal" => Operation::Propose(Message::decode(request)?),
            // Boxed so that the future of a write stays small.
            _ => return Box::pin(self.call_read_method(method, caller, &request)).await,
        };
        let (result, stage_times) = self.service.submit_write(&caller, operation).await?;
        let reservation = self.service.create_reservation(&caller);
        let response = reservation.attach_to_response(create_unary_response(&result), result.encoded_len());
        Ok(add_timing_header(response, &stage_times))
    }

    async fn call_read_method(
        &self,
        method: &str,
        caller: Arc<Caller>,
        request: &[u8],
    ) -> ApiResult<Response> {
        let service = self.service.clone();
        macro_rules! call_unary {
            ($method:ident) => {{
                let read = service.$method(&caller, Message::decode(request)?);
                let message = service.authenticator.authorize_result(&caller, read).await?;
                create_read_response(&service, &caller, message).await?
            }};
        }
        // A command may revoke its own caller.
        macro_rules! call_command {
            ($method:ident) => {
                create_unary_response(&service.$method(&caller, Message::decode(request)?).await?)
            };
        }
        Ok(match method {
            "GetProposal" => call_unary!(get_proposal),
            "GetOffers" => call_unary!(get_offers),
            "GetOfferByKey" => call_unary!(get_offer_by_key),
            "GetSnapshot" => call_unary!(get_snapshot),
            "ListMemberOffers" => call_unary!(list_member_offers),
            "ListMemberFills" => call_unary!(list_member_fills),
            "ListFills" => call_unary!(list_fills),
            "ReadFillStream" => call_unary!(read_fill_stream),
            "ListReceipts" => call_unary!(list_receipts),
            "ListGateways" => call_unary!(list_gateways),
            "GetIdentity" => call_unary!(get_identity),
            "GetFleetStatistics" => call_unary!(get_fleet_statistics),
            "GetActivity" => call_unary!(get_activity),
            "GetClusterStatus" => call_unary!(get_cluster_status),
            "RunAdminCommand" => call_command!(run_admin_command),
            "ReadBackup" => call_unary!(read_backup),
            "RevokeToken" => call_command!(revoke_token),
            "GetControls" => call_unary!(get_controls),
            "HaltMarket" => call_command!(halt_market),
            "ResumeMarket" => call_command!(resume_market),
            "SuspendMember" => call_command!(suspend_member),
            "ResumeMember" => call_command!(resume_member),
            "SetQuota" => call_command!(set_quota),
            "StreamSnapshot" => {
                let chunks =
                    service.clone().stream_snapshot(caller.clone(), Message::decode(request)?).await?;
                create_response(service.watch_stream(caller, chunks))
            }
            "StreamFeed" => {
                let request = folkring_api::v1::StreamFeedRequest::decode(request)?;
                let format = FeedFormat::Grpc(Encoding::parse(request.encoding)?);
                let frames = service.clone().stream_feed(caller.clone(), request, format).await?;
                create_response(service.watch_feed(caller, frames))
            }
            "StreamMemberEvents" => {
                let request = Message::decode(request)?;
                let events =
                    service.clone().stream_member_events(caller.clone(), request, FeedFormat::COMPACT);
                create_response(service.watch_feed(caller, events.await?))
            }
            _ => tonic::Status::unimplemented(format!("method {method:.80} does not exist")).into_http(),
        })
    }
}

fn create_unary_response(message: &impl Message) -> Response {
    create_response(stream::iter([Ok(encode_message(message))]))
}

async fn create_read_response(
    service: &Service,
    caller: &Caller,
    message: impl Message + 'static,
) -> ApiResult<Response> {
    let (mut reservation, byte_count) = (service.create_reservation(caller), message.encoded_len());
    reservation.reserve_bytes(byte_count)?;
    let response = match byte_count {
        ..=STEP_BYTES => create_unary_response(&message),
        _ => {
            service
                .run_background_job(Urgency::from_response(&message, None), move |_| {
                    create_unary_response(&message)
                })
                .await?
        }
    };
    Ok(reservation.attach_to_response(response, byte_count))
}

async fn report_health(reporter: HealthReporter, service: Arc<Service>) {
    let set_status = async |is_serving: bool| {
        let status = if is_serving { ServingStatus::Serving } else { ServingStatus::NotServing };
        for service_name in ["", SERVICE_NAME] {
            reporter.set_service_status(service_name, status).await;
        }
    };
    let follow_view = async {
        let mut view = service.core.view.clone();
        view.mark_changed();
        while view.changed().await.is_ok() {
            let is_ready = view.borrow().is_ready;
            set_status(is_ready).await;
        }
    };
    tokio::select! {
        () = follow_view => {}
        () = service.core.withdrawal.wait_for_phase(Phase::Announced) => set_status(false).await,
    }
}
