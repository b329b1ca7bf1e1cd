//! The operator's commands that control trade. Each needs the admin role, and is retried under one id.

use folkring_api::v1;

use crate::{Client, Result, generate_request_id};

macro_rules! define_commands {
    ($($(#[$documentation:meta])* $name:ident($request:ident);)*) => {$(
        $(#[$documentation])*
        pub async fn $name(&self, mut request: v1::$request) -> Result<v1::AdminResult> {
            if request.request_id.is_empty() {
                request.request_id = generate_request_id();
            }
            self.call_with_retry(request, |mut stub, request| async move { stub.$name(request).await }).await
        }
    )*};
}

impl Client {
    define_commands! {
        /// Once it has returned, only cancels and expiries commit.
        halt_market(MarketRequest);
        /// Ends a halt.
        resume_market(MarketRequest);
        /// Once it has returned, the member has no open offer, and can only cancel.
        suspend_member(MemberRequest);
        /// Ends a suspension.
        resume_member(MemberRequest);
        /// Sets or removes the rate of a subject's writes, and the number of each member's open offers.
        set_quota(SetQuotaRequest);
    }
}
