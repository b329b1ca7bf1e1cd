//! Connects a command to the cluster that the global options name.

use anyhow::{Result, anyhow, ensure};
use folkring_book::Refusal;
use folkring_client::Client;
use folkring_client::v1::Reason;

use crate::globals::Globals;

/// Runs `command` with a connected client, and adds advice to an error from the cluster.
pub fn run_with_client<T>(globals: &Globals, command: impl AsyncFnOnce(Client) -> Result<T>) -> Result<T> {
    let options = globals.resolve_client_options()?;
    crate::block_on(async { command(Client::connect(options).await?).await }).map_err(|error| {
        let cause = match error.downcast_ref() {
            Some(folkring_csv::Error::Cluster(cause)) => Some(cause),
            _ => error.downcast_ref::<folkring_client::Error>(),
        };
        match cause.and_then(|cause| get_advice(cause.reason, &cause.message)) {
            Some(advice) => anyhow!("{error:#}\n{advice}"),
            None => error,
        }
    })
}

/// Fails at once for a revision in the future, for which the client would wait until its timeout.
pub async fn check_revision(client: &Client, revision: Option<u64>) -> Result<()> {
    let Some(revision) = revision else { return Ok(()) };
    let commit_revision = client.get_revision().await?;
    ensure!(
        revision <= commit_revision,
        "revision {revision} is beyond the commit revision {commit_revision}"
    );
    Ok(())
}

/// What the user can do about a failure.
pub fn get_advice(reason: Reason, message: &str) -> Option<&'static str> {
    Some(match reason {
        Reason::Unavailable if message.contains(&Refusal::DiskFull.to_string()) => {
            "`folkring cluster status` names the full machines. Free space on them, or run `folkring cluster add-machines`."
        }
        Reason::Unavailable | Reason::Timeout => {
            "Check the cluster with `folkring cluster status`; `folkring cluster start` starts a local one."
        }
        Reason::Unauthenticated | Reason::PermissionDenied => {
            "Create a token with the required role with `folkring token create` and pass it with --token-file."
        }
        Reason::StaleVersion | Reason::QuantityExceeded | Reason::FutureVersion => {
            "`folkring offer get OFFER_ID` shows the current version and remainder."
        }
        Reason::OfferNotFound | Reason::NotOwner => {
            "`folkring offer list --member-id N` lists a member's offers."
        }
        Reason::MarketHalted | Reason::MemberSuspended | Reason::QuotaExceeded => {
            "An operator can see the controls with `folkring market status`."
        }
        Reason::IdConflict => "Use a new id for a different request, or omit the id.",
        // A later position would omit changes of a feed, or keep fills that a restore has undone.
        Reason::RevisionExpired if message.contains("the oldest revision is") => {
            "Name a more recent revision."
        }
        _ => return None,
    })
}

#[test]
fn advises_freeing_space_for_a_full_disk() {
    let result =
        folkring_client::v1::WriteResult::from(&folkring_book::WriteResult::Refused(Refusal::DiskFull));
    let advice = get_advice(result.reason(), &result.message).unwrap();
    assert!(advice.contains("Free space") && !advice.contains("cluster start"), "{advice}");
}
