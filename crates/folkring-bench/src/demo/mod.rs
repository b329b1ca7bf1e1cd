//! A small market with named goods: traders and competing solvers run on a new cluster, and the checker
//! verifies everything that they sent and received.

mod history;
mod traders;

use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::Result;
use folkring_client::{Client, ClientOptions, v1};
use folkring_deployment::local::LocalCluster;
use folkring_host::token::Role;
use folkring_solver::{StopCondition, run_solver};
use futures::future::try_join_all;
use serde::Serialize;
use tokio::sync::watch;

use self::history::Recorder;
use self::traders::{GOODS, run_traders};

const SOLVER_SUBJECTS: [&str; 3] = ["solver-1", "solver-2", "solver-3"];

#[derive(Serialize)]
pub struct DemoReport {
    pub passed: bool,
    pub cleared_count: u64,
    pub check: folkring_checker::Report,
}

/// Trades for `duration` on a cluster without earlier writes, and passes each receipt to `show_receipt`.
pub async fn run_demo(
    cluster: &LocalCluster,
    duration: Duration,
    mut show_receipt: impl FnMut(&v1::Receipt),
) -> Result<DemoReport> {
    let access = cluster.get_access()?;
    let options = ClientOptions::new(access.endpoints, access.token, access.ca_certificate_pem);
    let admin = Client::connect(options.clone()).await?;
    let mut recorder = Recorder::new(&admin);
    let connect_client = async |role, subject| {
        let (token, write_observer) =
            (cluster.create_token(role, subject, None)?, Some(recorder.create_observer()));
        anyhow::Ok(
            Client::connect(ClientOptions { token: token.into(), write_observer, ..options.clone() }).await?,
        )
    };
    let trader = connect_client(Role::Trader, "traders").await?;
    let mut solvers = Vec::new();
    for subject in SOLVER_SUBJECTS {
        solvers.push(run_solver(
            connect_client(Role::Solver, subject).await?,
            StopCondition::Never,
            NonZeroUsize::MIN,
            watch::Sender::default(),
        ));
    }
    let show_receipts = async {
        let mut receipts = admin.follow_receipts(0);
        loop {
            receipts.next_page().await?.iter().for_each(&mut show_receipt);
        }
    };
    tokio::select! {
        result = run_traders(trader, duration) => result,
        result = try_join_all(solvers) => result.map(drop).map_err(Into::into),
        result = recorder.record_feed_until(u64::MAX) => result,
        result = show_receipts => result,
    }?;
    let check = recorder.check_history(&admin).await?;
    let cleared_count = check.counts.cleared_count;
    Ok(DemoReport { passed: check.is_passed() && cleared_count > 0, cleared_count, check })
}

/// Formats a loop as `2 piano lessons -> 3 vegetable boxes -> 1 bike repair`.
pub fn describe_loop(receipt: &v1::Receipt) -> String {
    let legs = receipt.fills.iter().map(|fill| {
        let (singular, plural, _) = GOODS[fill.give_good as usize];
        format!("{} {}", fill.give_quantity, if fill.give_quantity == 1 { singular } else { plural })
    });
    legs.collect::<Vec<_>>().join(" -> ")
}
