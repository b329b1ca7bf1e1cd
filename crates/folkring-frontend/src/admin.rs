//! Calls about the cluster and its callers rather than the book.

use folkring_api::v1;
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_host::addresses::{format_endpoint, list_endpoints};
use folkring_host::token::{MAX_SUBJECT_BYTES, decode_expiry};
use folkring_wire::Role;
use folkring_wire::admin::AdminCommand;

use crate::Service;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::reads::read_core;

const TOKEN_ID_LENGTH: usize = 32;
const MAP_ARRIVAL_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

impl Service {
    pub async fn list_gateways(&self, _: &Caller, _: v1::ListGatewaysRequest) -> ApiResult<v1::GatewayList> {
        let map = self.core.view.borrow().map.clone();
        let list = v1::GatewayList {
            removed_machine_ids: (map.retired_machines.keys())
                .filter(|&&machine_id| map.is_machine_removed(machine_id))
                .map(|machine_id| machine_id.0)
                .collect(),
            first_machine_id: map.get_first_machine_id().0,
            cluster_time: self.core.estimate_log_time().map(folkring_api::Timestamp::from_unix_ms),
            ..Default::default()
        };
        if let Some(public_endpoint) = self.cluster.public_endpoint.clone() {
            let [endpoints, write_endpoints, read_endpoints] =
                [(); 3].map(|()| vec![public_endpoint.clone()]);
            return Ok(v1::GatewayList {
                endpoints,
                write_endpoints,
                read_endpoints,
                public_endpoint,
                ..list
            });
        }
        let [write_endpoints, read_endpoints] =
            [map.list_write_gateways(), map.list_feed_gateways()].map(|gateways| {
                gateways.into_iter().map(|gateway| format_endpoint(&self.cluster, &map, gateway)).collect()
            });
        Ok(v1::GatewayList {
            write_endpoints,
            read_endpoints,
            endpoints: list_endpoints(&self.cluster, &map),
            zones: map
                .list_nodes(Role::Gateway)
                .filter_map(|gateway| Some(map.get_zone(gateway)?.into()))
                .collect(),
            ..list
        })
    }

    pub async fn get_identity(&self, caller: &Caller, _: v1::GetIdentityRequest) -> ApiResult<v1::Identity> {
        Ok(caller.describe_identity())
    }

    pub async fn run_admin_command(
        &self,
        caller: &Caller,
        request: v1::AdminCommand,
    ) -> ApiResult<v1::AdminResult> {
        caller.check_admin_access()?;
        let command = serde_json::from_str(&request.command_json).map_err(|error| {
            ApiError::invalid_argument(format!(
                "command_json `{:.80}` is invalid: {error}",
                request.command_json
            ))
        })?;
        if matches!(command, AdminCommand::ChangeControls(_)) {
            return Err(ApiError::invalid_argument(
                "command_json cannot change the controls; call HaltMarket, SuspendMember, SetQuota or their inverses",
            ));
        }
        self.confirm_caller(caller).await?;
        self.execute_command(command).await
    }

    pub async fn revoke_token(
        &self,
        caller: &Caller,
        request: v1::RevokeTokenRequest,
    ) -> ApiResult<v1::AdminResult> {
        caller.check_admin_access()?;
        self.confirm_caller(caller).await?;
        let v1::RevokeTokenRequest { token_id, subject, expires_at } = request;
        let command = match (token_id.len(), subject.len()) {
            (TOKEN_ID_LENGTH, 0) if token_id.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
                let stated_expiry = expires_at.and_then(|time| time.to_unix_ms()).filter(|time| *time > 0);
                AdminCommand::RevokeToken {
                    token_id: token_id.to_ascii_lowercase(),
                    expires_at: decode_expiry(&token_id).or(stated_expiry).unwrap_or(u64::MAX),
                }
            }
            (0, 1..=MAX_SUBJECT_BYTES) => {
                let max_revocation_version = self.core.view.borrow().map.get_token_version();
                AdminCommand::RevokeIssuedTokens { subject: subject.into(), max_revocation_version }
            }
            _ => {
                return Err(ApiError::invalid_argument(format!(
                    "expected either a token_id of {TOKEN_ID_LENGTH} hexadecimal digits or a subject of 1 to \
                     {MAX_SUBJECT_BYTES} bytes, found token_id \"{token_id:.40}\" and subject \"{subject:.80}\""
                )));
            }
        };
        self.execute_command(command).await
    }

    pub async fn execute_command(&self, command: AdminCommand) -> ApiResult<v1::AdminResult> {
        read_core!(let ReadResponse::Admin { map_version } = self, ReadRequest::Admin(command));
        // The command has committed either way. Waiting lets the caller's next request here see its effect.
        self.wait_for_map(map_version).await;
        Ok(v1::AdminResult { map_version })
    }

    /// Returns whether this gateway's map reached `map_version` within `MAP_ARRIVAL_TIMEOUT`.
    pub async fn wait_for_map(&self, map_version: u64) -> bool {
        let mut view = self.core.view.clone();
        let arrival = view.wait_for(|view| view.map.version >= map_version);
        tokio::time::timeout(MAP_ARRIVAL_TIMEOUT, arrival).await.is_ok_and(|result| result.is_ok())
    }
}
