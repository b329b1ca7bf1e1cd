//! Calls about the cluster and its callers rather than the book.

use std::collections::BTreeMap;

use folkring_api::v1;
use folkring_protocol::admin::AdminCommand;
use folkring_protocol::gateway::{ReadRequest, ReadResponse};
use folkring_protocol::map::NodeSpec;
use folkring_protocol::status::{NodeHealth, RoleStatus};
use folkring_protocol::{NodeId, Role};

use super::Service;
use super::auth::Caller;
use super::error::{ApiError, ApiResult};
use super::reads::read_core;
use crate::addresses::list_endpoints;
use crate::token::{MAX_SUBJECT_BYTES, get_unix_time_ms};

const TOKEN_ID_LENGTH: usize = 32;
const MAP_ARRIVAL_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

impl Service {
    pub async fn list_gateways(&self, _: &Caller, _: v1::ListGatewaysRequest) -> ApiResult<v1::GatewayList> {
        let endpoints = list_endpoints(&self.cluster, &self.core.view.borrow().map);
        Ok(v1::GatewayList {
            write_endpoints: endpoints.clone(),
            read_endpoints: endpoints.clone(),
            endpoints,
            cluster_time: self.core.estimate_log_time().map(folkring_api::Timestamp::from_unix_ms),
        })
    }

    pub async fn get_identity(&self, caller: &Caller, _: v1::GetIdentityRequest) -> ApiResult<v1::Identity> {
        Ok(caller.describe_identity())
    }

    pub async fn get_fleet_statistics(
        &self,
        caller: &Caller,
        _: v1::GetFleetStatisticsRequest,
    ) -> ApiResult<v1::FleetStatisticsList> {
        caller.check_book_access()?;
        let revision = self.feed.get_last_revision();
        let fleets = if caller.is_admin() {
            self.fleets.list_statistics(revision)
        } else {
            vec![caller.fleet.get_statistics(&caller.subject, revision)]
        };
        Ok(v1::FleetStatisticsList { fleets })
    }

    pub async fn get_cluster_status(
        &self,
        caller: &Caller,
        _: v1::GetClusterStatusRequest,
    ) -> ApiResult<v1::ClusterStatus> {
        caller.check_admin_access()?;
        read_core!(let ReadResponse::ClusterStatus(status) = self, ReadRequest::ClusterStatus);
        let map = self.core.view.borrow().map.clone();
        let reports: BTreeMap<_, _> = status.nodes.iter().map(|health| (health.node_id, health)).collect();
        let mut nodes_by_machine = BTreeMap::<_, Vec<_>>::new();
        for (node_id, spec) in &map.nodes {
            let node = describe_node(*node_id, spec, reports.get(node_id).copied());
            nodes_by_machine.entry(spec.machine_id).or_default().push(node);
        }
        let machines = map.machines.iter().map(|(machine_id, spec)| v1::MachineStatus {
            machine_id: machine_id.0,
            host: spec.address.host.clone(),
            failure_domain: spec.address.failure_domain.clone(),
            nodes: nodes_by_machine.remove(machine_id).unwrap_or_default(),
        });
        Ok(v1::ClusterStatus {
            revision: status.revision.0,
            map_version: map.version,
            endpoints: list_endpoints(&self.cluster, &map),
            machines: machines.collect(),
            problems: status.problems,
        })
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
        self.execute_command(command).await
    }

    pub async fn revoke_token(
        &self,
        caller: &Caller,
        request: v1::RevokeTokenRequest,
    ) -> ApiResult<v1::AdminResult> {
        caller.check_admin_access()?;
        let v1::RevokeTokenRequest { token_id, subject, expires_at } = request;
        let command = match (token_id.len(), subject.len()) {
            (TOKEN_ID_LENGTH, 0) if token_id.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
                AdminCommand::RevokeToken {
                    token_id: token_id.to_ascii_lowercase(),
                    expires_at: expires_at
                        .and_then(|time| time.to_unix_ms())
                        .filter(|time| *time > 0)
                        .unwrap_or(u64::MAX),
                }
            }
            (0, 1..=MAX_SUBJECT_BYTES) => {
                AdminCommand::RevokeSubject { subject: subject.into(), issued_before: get_unix_time_ms() + 1 }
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

    async fn execute_command(&self, command: AdminCommand) -> ApiResult<v1::AdminResult> {
        read_core!(let ReadResponse::Admin { map_version } = self, ReadRequest::Admin(command));
        // The command has committed either way. Waiting lets the caller's next request here see its effect.
        let mut view = self.core.view.clone();
        let _ =
            tokio::time::timeout(MAP_ARRIVAL_TIMEOUT, view.wait_for(|view| view.map.version >= map_version))
                .await;
        Ok(v1::AdminResult { map_version })
    }
}

fn describe_node(node_id: NodeId, spec: &NodeSpec, health: Option<&NodeHealth>) -> v1::NodeStatus {
    let (status, counters) = match health.map(NodeHealth::decode_status) {
        Some(status) => (status.role, status.counters),
        None => (RoleStatus::from_problem(Default::default(), Some("no recent health report")), Vec::new()),
    };
    v1::NodeStatus {
        node_id: node_id.0,
        role: spec.role.as_str().to_owned(),
        shard_id: if let Role::Shard(shard_id) = spec.role { Some(shard_id.0.into()) } else { None },
        is_leader: status.is_leader,
        healthy: status.is_healthy,
        revision: status.revision.0,
        detail: status.detail,
        counters: counters.into_iter().map(|(name, value)| (name.into(), value)).collect(),
    }
}
