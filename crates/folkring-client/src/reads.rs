//! Unary reads, retried across gateways.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use folkring_api::v1::{self, Reason};

use crate::connection::await_response;
use crate::pool::Gateway;
use crate::retry::RetryState;
use crate::{Client, Result, Stub};

/// A retry does not reduce `page_size` below this.
const MIN_RETRY_PAGE_SIZE: u32 = 100;
/// More than the handshakes, pings and lists of gateways that a connection receives during an attempt's timeout.
const MIN_TRANSFER_BYTES: usize = 16 << 10;

macro_rules! define_reads {
    ($($(#[$documentation:meta])* $name:ident($request:ident) -> $response:ident;)*) => {$(
        $(#[$documentation])*
        pub async fn $name(&self, request: v1::$request) -> Result<v1::$response> {
            self.call_with_retry(request, |mut stub, request| async move { stub.$name(request).await }).await
        }
    )*};
}

/// Each retry requests a quarter of the page, because a slow link may never deliver the whole within a timeout.
macro_rules! define_page_reads {
    ($($(#[$documentation:meta])* $name:ident($request:ident) -> $response:ident;)*) => {$(
        $(#[$documentation])*
        pub async fn $name(&self, request: v1::$request) -> Result<v1::$response> {
            let next_page_size = AtomicU32::new(request.page_size);
            self.call_with_retry(request, |mut stub, request| {
                let page_size = next_page_size.load(Relaxed);
                next_page_size.store(page_size.min(MIN_RETRY_PAGE_SIZE).max(page_size / 4), Relaxed);
                async move { stub.$name(v1::$request { page_size, ..request }).await }
            })
            .await
        }
    )*};
}

/// Like [`await_response`], but the timeout starts again while the connection is transferring responses.
async fn await_transfer<T>(
    gateway: &Gateway,
    timeout: Duration,
    call: impl Future<Output = Result<T, tonic::Status>>,
) -> Result<T> {
    // Only the timeout is an outer error.
    let mut call = std::pin::pin!(async { Ok(call.await) });
    loop {
        let byte_count = gateway.received_byte_count.load(Relaxed);
        match await_response(timeout, &mut call).await {
            Err(_) if gateway.received_byte_count.load(Relaxed) - byte_count >= MIN_TRANSFER_BYTES => {}
            result => return Ok(result??),
        }
    }
}

impl Client {
    /// Makes any idempotent call with failover. The attempt timeout grows with each failure, so that a slow
    /// call completes eventually.
    pub async fn call_with_retry<R: Clone, T, F>(&self, request: R, call: impl Fn(Stub, R) -> F) -> Result<T>
    where
        F: Future<Output = Result<tonic::Response<T>, tonic::Status>>,
    {
        let mut retry = RetryState::new(self.pool.get_time_us());
        let mut gateway = self.pool.select_gateway();
        loop {
            let timeout = Duration::from_micros(self.pool.policy.attempt_timeout_us)
                * (1 + retry.failure_count().min(4));
            let response =
                await_transfer(&gateway, timeout, call(self.pool.get_stub(&gateway)?, request.clone()));
            match self.pool.connector.await_call(response).await {
                Ok(response) => return Ok(response.into_inner()),
                Err(error) => gateway = self.pool.wait_for_retry(&mut retry, &gateway, error).await?,
            }
        }
    }

    define_page_reads! {
        /// Reads one page of the open offers.
        get_snapshot(GetSnapshotRequest) -> OfferPage;
        /// Reads one page of a member's offers.
        list_member_offers(ListMemberOffersRequest) -> OfferPage;
        /// Reads one page of a member's fills.
        list_member_fills(ListMemberFillsRequest) -> FillPage;
        /// Reads one page of all members' fills.
        list_fills(ListFillsRequest) -> FillPage;
        /// Reads one page of all fills in revision order.
        read_fill_stream(ReadFillStreamRequest) -> FillStreamPage;
        /// Reads one page of receipts in revision order.
        list_receipts(ListReceiptsRequest) -> ReceiptPage;
    }

    define_reads! {
        /// Reads offers at one revision, closed offers included.
        get_offers(GetOffersRequest) -> OfferList;
        /// Lists the endpoints of all gateways.
        list_gateways(ListGatewaysRequest) -> GatewayList;
        /// Describes the client's token.
        get_identity(GetIdentityRequest) -> Identity;
        /// Reports the machines and nodes of the cluster.
        get_cluster_status(GetClusterStatusRequest) -> ClusterStatus;
        /// Reports the halt, the suspended members and the quotas.
        get_controls(GetControlsRequest) -> Controls;
    }

    /// Returns a revision that includes every write acknowledged before the call.
    pub async fn get_revision(&self) -> Result<u64> {
        Ok(self.get_offers(v1::GetOffersRequest::default()).await?.revision)
    }

    /// Looks up one of the caller's proposals. `None` means that nothing has committed under the id so far.
    pub async fn get_proposal(&self, proposal_id: &str) -> Result<Option<v1::WriteResult>> {
        let request = v1::GetProposalRequest { proposal_id: proposal_id.to_owned(), ..Default::default() };
        match self
            .call_with_retry(request, |mut stub, request| async move { stub.get_proposal(request).await })
            .await
        {
            Ok(result) => Ok(Some(result).filter(|result| result.reason() != Reason::NotFound)),
            Err(error) if error.reason == Reason::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Reads the latest offer of a member's key, open or closed. `None` means that no put has created the key.
    pub async fn get_offer_by_key(&self, member_id: u64, offer_key: &str) -> Result<Option<v1::KeyedOffer>> {
        let request = v1::GetOfferByKeyRequest { member_id, offer_key: offer_key.to_owned() };
        match self
            .call_with_retry(request, |mut stub, request| async move { stub.get_offer_by_key(request).await })
            .await
        {
            Err(error) if error.reason == Reason::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    /// The whole cluster's counters: for the caller's fleet, or for every fleet to an admin or a monitor.
    pub async fn get_fleet_statistics(&self) -> Result<v1::FleetStatisticsList> {
        let request = v1::GetFleetStatisticsRequest { whole_cluster: true };
        self.call_with_retry(
            request,
            |mut stub, request| async move { stub.get_fleet_statistics(request).await },
        )
        .await
    }
}
