//! Lets a command clean up or print its result after SIGINT or SIGTERM.

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// Returns `None` if a signal arrives first, after dropping `future`.
pub async fn run_until_signal<T>(future: impl Future<Output = T>) -> Result<Option<T>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(tokio::select! {
        output = future => Some(output),
        _ = interrupt.recv() => None,
        _ = terminate.recv() => None,
    })
}
