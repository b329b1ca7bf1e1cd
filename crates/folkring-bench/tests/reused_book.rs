//! Several generators verify a run on a book that an earlier run loaded, although some commits are never
//! acknowledged.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Result;
use folkring_bench::system::{FeedFrame, Link, Reader, Request, Response, ResponseSender, SnapshotChunk};
use folkring_bench::{ReferenceSystem, RunOptions, System, Workload, run_benchmark};
use folkring_checker::event::Outcome;
use folkring_checker::{Report, check_files};
use futures::stream::BoxStream;

const WORKLOAD: &str = include_str!("../../../benchmarks/workloads/folkring.toml");
const GENERATOR_COUNT: usize = 3;

/// Answers with `outcome`, if set, instead of acknowledging a loop that cleared at an even revision.
#[derive(Clone)]
struct LossySystem {
    reference: ReferenceSystem,
    outcome: Option<Outcome>,
}

struct LossyLink(LossySystem, ResponseSender);

impl Link for LossyLink {
    fn submit_batch(&mut self, batch: &[Request<'_>]) {
        let Self(system, responses) = self;
        let replace_outcome = |response: Response| match (&response.outcome, &system.outcome) {
            (Outcome::Committed(commit), Some(outcome))
                if !commit.fills.is_empty() && commit.revision.is_multiple_of(2) =>
            {
                Response::new(response.tag, outcome.clone(), "UNAVAILABLE")
            }
            _ => response,
        };
        responses.send_responses(system.reference.execute_batch(batch).into_iter().map(replace_outcome));
    }
}

impl System for LossySystem {
    fn open_link(&self, _endpoint_index: usize, responses: ResponseSender) -> Result<Box<dyn Link>> {
        Ok(Box::new(LossyLink(self.clone(), responses)))
    }

    fn follow_feed(&self, reader: Reader, after_revision: u64) -> BoxStream<'static, Result<FeedFrame>> {
        self.reference.follow_feed(reader, after_revision)
    }

    fn read_snapshot(
        &self,
        reader: Reader,
        minimum_revision: Option<u64>,
    ) -> BoxStream<'static, Result<SnapshotChunk>> {
        self.reference.read_snapshot(reader, minimum_revision)
    }
}

/// Runs all generators and returns the check of their histories.
fn run_generators(reference: &ReferenceSystem, outcome: Option<Outcome>) -> Report {
    let system = Arc::new(LossySystem { reference: reference.clone(), outcome });
    let workload = &Workload::parse(WORKLOAD, &["book.goods_count=20".into()]).unwrap();
    let coordinator = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let paths: Vec<_> = (0..GENERATOR_COUNT).map(|index| directory.path().join(index.to_string())).collect();
    std::thread::scope(|scope| {
        for (generator_index, path) in paths.iter().enumerate() {
            let options = RunOptions {
                scale: 0.003,
                warmup_s: Some(0.0),
                duration_s: Some(2.0),
                history: Some(path.clone()),
                quiet: true,
                exclusive: true,
                feed_count: Some(GENERATOR_COUNT),
                ideal_cleared_per_s: Some(1.0),
                generator_count: GENERATOR_COUNT,
                generator_index,
                coordinator: Some(coordinator.to_string()),
                ..RunOptions::default()
            };
            let system = Arc::clone(&system);
            scope.spawn(move || run_benchmark(workload, &options, system, None).unwrap());
        }
    });
    check_files(&paths).unwrap()
}

/// Returns the check of the second run, and its number of unacknowledged commits.
fn check_reused_book(outcome: Outcome) -> (Report, u64) {
    let reference = ReferenceSystem::default();
    let first = run_generators(&reference, None);
    assert!(first.is_passed(), "{first}");
    let report = run_generators(&reference, Some(outcome));
    let unacknowledged_count = report.counts.transaction_count - report.counts.committed_count;
    assert!(unacknowledged_count > 0, "{report}");
    (report, unacknowledged_count)
}

#[test]
fn accepts_commits_of_unresolved_requests() {
    let (report, _) = check_reused_book(Outcome::Unknown);
    assert!(report.is_passed(), "{report}");
}

#[test]
fn detects_every_commit_of_a_rejected_request() {
    let (report, unacknowledged_count) = check_reused_book(Outcome::Rejected);
    assert_eq!((report.violation_count, report.unverified_count), (unacknowledged_count, 0), "{report}");
}
