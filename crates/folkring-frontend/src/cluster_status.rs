//! The cluster's status as a gateway reports it. Without a leader nobody collects the health reports, so the
//! gateway then asks the nodes directly, as the command line does.
//!
//! A gateway cannot tell such an outage from its own partition, during which the caller's token may have been revoked. So
//! a token that no leader confirms gets the health but no statistics. See `journal/bugs/monitoring-on-a-cut-off-gateway.md`.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use folkring_api::v1::{self, Reason};
use folkring_gateway::{ReadRequest, ReadResponse};
use folkring_host::machine::Machine;
use folkring_host::operator::Operator;
use folkring_host::readiness::probe_own_machine;
use folkring_host::status::Observation;
use futures::future::{Either, maybe_done, select};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::Service;
use crate::auth::Caller;
use crate::core_link::withdrawal::{Phase, create_stopping_error};
use crate::error::{ApiError, ApiResult};

/// Longer than an election, and shorter than the timeouts of the console and of Prometheus.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// A probe that starts after this time without a confirmation is complete at `CONFIRMATION_TIMEOUT`. An earlier one would
/// compete with the leader's reply on a slow link.
const PROBE_DELAY: Duration = Duration::from_millis(1_500);
/// `/readyz` needs no token, so its callers must not be able to keep the machine's nodes busy.
const MIN_READINESS_INTERVAL: Duration = Duration::from_millis(50);

type SharedResult<T> = Arc<Mutex<Option<(Instant, T)>>>;

pub struct StatusProbe {
    machine: Machine,
    /// The latest result, and when it was complete. It is locked during a probe, which concurrent requests share.
    result: SharedResult<v1::ClusterStatus>,
    /// Like `result`, for the reason why this machine is not ready, and with the start of that probe.
    readiness: SharedResult<Option<String>>,
}

impl StatusProbe {
    pub fn new(machine: Machine) -> Self {
        Self { machine, result: Arc::default(), readiness: Arc::default() }
    }
}

impl Service {
    /// Succeeds if this gateway can commit and read.
    pub async fn check_health(&self) -> ApiResult<()> {
        self.core.withdrawal.record_health_check();
        if self.core.withdrawal.has_reached(Phase::Announced) {
            return Err(create_stopping_error());
        }
        let message = "the gateway is waiting for the log, or reaches no proxy";
        self.core
            .check_readiness()
            .await
            .then_some(())
            .ok_or_else(|| ApiError::new(Reason::Unavailable, message))
    }

    /// Like [`Self::check_health`], but every node of this machine must also have caught up.
    pub async fn check_machine_readiness(&self) -> ApiResult<()> {
        self.check_health().await?;
        let requested_at = Instant::now();
        let mut result = self.status_probe.readiness.clone().lock_owned().await;
        let problem = match result.clone() {
            Some((started_at, problem)) if started_at + MIN_READINESS_INTERVAL > requested_at => problem,
            _ => {
                let (machine, map) = (self.status_probe.machine.clone(), self.core.view.borrow().map.clone());
                let started_at = Instant::now();
                let probe = tokio::task::spawn_blocking(move || {
                    let problem = probe_own_machine(&machine, map).unwrap_or_else(|error| {
                        tracing::warn!(error = format!("{error:#}"), "the readiness probe failed");
                        Some("the gateway cannot ask its nodes".to_owned())
                    });
                    result.insert((started_at, problem)).1.clone()
                });
                probe.await.unwrap_or_else(|error| Some(error.to_string()))
            }
        };
        problem.map_or(Ok(()), |problem| {
            Err(ApiError::new(Reason::Unavailable, format!("the machine is not ready: {problem}")))
        })
    }

    pub async fn get_cluster_status(
        &self,
        caller: &Caller,
        _: v1::GetClusterStatusRequest,
    ) -> ApiResult<v1::ClusterStatus> {
        caller.check_monitor_access()?;
        let requested_at = Instant::now();
        let confirmation = async {
            let mut confirmation = pin!(self.try_confirm_caller(caller));
            match timeout(PROBE_DELAY, &mut confirmation).await {
                Ok(result) => result,
                Err(_) => tokio::join!(confirmation, self.probe_cluster(requested_at)).0,
            }
        };
        let mut reading = pin!(maybe_done(self.read_leader_status()));
        let is_confirmed = match select(pin!(confirmation), &mut reading).await {
            Either::Left((result, _)) => result?,
            Either::Right(((), confirmation)) => confirmation.await?,
        };
        // The status takes longer than the confirmation on a slow link.
        if is_confirmed {
            (&mut reading).await;
        }
        let mut status = match reading.take_output().flatten() {
            Some(status) => status,
            None => self.probe_cluster(requested_at).await.map_err(|error| {
                let message = format!("no leader answers, and asking the nodes failed: {error:#}");
                ApiError::new(Reason::Unavailable, message)
            })?,
        };
        if !is_confirmed {
            let nodes = status.machines.iter_mut().flat_map(|machine| &mut machine.nodes);
            nodes.for_each(|node| node.counters.clear());
            status.controls = None;
        }
        Ok(status)
    }

    /// Like [`Self::confirm_caller`], but returns false if no leader answers within `CONFIRMATION_TIMEOUT`.
    pub async fn try_confirm_caller(&self, caller: &Caller) -> ApiResult<bool> {
        let confirmation = timeout(CONFIRMATION_TIMEOUT, self.confirm_caller(caller)).await;
        self.authenticator.check_validity(caller)?;
        Ok(matches!(confirmation, Ok(Ok(()))))
    }

    async fn read_leader_status(&self) -> Option<v1::ClusterStatus> {
        let Ok(ReadResponse::ClusterStatus(view)) = self.core.submit_read(ReadRequest::ClusterStatus).await
        else {
            return None;
        };
        // A follower can name a leader that this gateway does not reach. Its own view has no reports.
        let leader = view.leader.filter(|_| !view.nodes.is_empty())?;
        let map = self.core.view.borrow().map.clone();
        Some(Observation::from_leader(leader, *view).build_status(&self.cluster, &map).into())
    }

    /// Returns the result of any probe that was complete after `requested_at`.
    async fn probe_cluster(&self, requested_at: Instant) -> anyhow::Result<v1::ClusterStatus> {
        let mut result = self.status_probe.result.clone().lock_owned().await;
        if let Some((_, status)) = result.as_ref().filter(|(completed_at, _)| *completed_at >= requested_at) {
            return Ok(status.clone());
        }
        let (machine, config) = (self.status_probe.machine.clone(), self.cluster.clone());
        let map = self.core.view.borrow().map.clone();
        tokio::task::spawn_blocking(move || {
            let operator = Operator::new(&machine.bundle, map)?;
            let observation = Observation::probe_nodes(&operator, Some(machine.machine_id))?;
            let status = v1::ClusterStatus::from(observation.build_status(&config, operator.map()));
            *result = Some((Instant::now(), status.clone()));
            Ok(status)
        })
        .await?
    }
}
