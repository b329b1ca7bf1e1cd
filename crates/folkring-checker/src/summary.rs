//! Checks one machine's histories where they were recorded, and merges the results of many machines.
//!
//! Three properties span machines: each transaction has one cause, all machines received the same feed, and
//! real-time order. A summary carries just enough for those: a few bytes for each acknowledged write, a
//! digest for each chunk of the feed, and a point for each 10 ms.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::causes::Causes;
use crate::diagnosis::{diagnose_revisions, report_unexplained_revision};
use crate::event::Partition;
use crate::feed::ChunkDigests;
use crate::format::strip_version;
use crate::history::{History, Recording};
use crate::reads::index_reads;
use crate::replay::{ReplayInput, replay_feed};
use crate::report::{Report, ViolationKind};
use crate::requests::{UnresolvedWrite, check_requests, is_cancel_all};
use crate::restrictions::check_restrictions;
use crate::subscribers::check_subscribers;
use crate::timeline::Timeline;
use crate::{Error, FORMAT_VERSION};

const SUMMARY_MAGIC: &[u8] = b"folkring-summary";

/// The result of checking one partition. [`merge_summaries`] completes the check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    partition: Partition,
    has_all_writes: bool,
    report: Report,
    causes: Causes,
    chunk_digests: Vec<((u64, u64), u64)>,
    timeline: Timeline,
}

impl Summary {
    /// What this partition found by itself.
    pub fn report(&self) -> &Report {
        &self.report
    }

    /// Writes a file that [`crate::check_files`] accepts in place of the partition's histories.
    pub fn save(&self, path: &Path) -> Result<(), Error> {
        let bytes = postcard::to_extend(self, [SUMMARY_MAGIC, &[FORMAT_VERSION]].concat())?;
        std::fs::write(path, bytes).map_err(|error| Error::from(error).with_path(path))
    }

    /// Returns `None` if `bytes` is not a summary file.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Result<Option<Self>, Error> {
        let Some(versioned) = bytes.strip_prefix(SUMMARY_MAGIC) else { return Ok(None) };
        Ok(Some(postcard::from_bytes(strip_version(versioned)?)?))
    }

    /// Checks histories that all belong to `partition`.
    pub(crate) fn from_histories(partition: Partition, histories: &[History]) -> Result<Self, Error> {
        let recording = &Recording::new(histories);
        let mut report = Report::default();
        let mut timelines = vec![Timeline::default(); histories.len()];
        let feed = &check_subscribers(recording, &mut timelines, &mut report)?;
        let requests = &check_requests(recording, &feed.generation_starts, &mut timelines, &mut report)?;
        let reads = &index_reads(recording, &mut timelines)?;
        timelines.iter_mut().for_each(|timeline| timeline.check_order(&mut report));

        let has_all_writes = histories.iter().all(|history| history.header.has_all_writes);
        let has_all_requests = has_all_writes && partition == Partition::WHOLE;
        let input = ReplayInput {
            recording,
            partition,
            has_all_requests,
            feed,
            requests,
            reads,
            timelines: &timelines,
        };
        check_restrictions(input, &mut report)?;
        let mut causes = collect_causes(input, &mut report)?;
        let mut chunk_digests = Vec::new();
        if partition == Partition::WHOLE {
            let causes = std::mem::take(&mut causes);
            let revisions = causes.find_unexplained_revisions(&mut report);
            if has_all_writes {
                let revisions = causes.remove_unverifiable_revisions(revisions, &mut report);
                diagnose_revisions(input, &revisions, &mut report)?;
            }
        } else {
            chunk_digests.extend(feed.compute_chunk_digests()?);
        }

        let mut timeline = Timeline::default();
        for (history, mut local_timeline) in histories.iter().zip(timelines) {
            if let Some(max_offset_us) = history.header.max_clock_offset_us {
                local_timeline.relax_times(max_offset_us);
                timeline.merge_timeline(local_timeline);
            }
        }
        Ok(Self { partition, has_all_writes, report, causes, chunk_digests, timeline })
    }
}

fn collect_causes(input: ReplayInput, report: &mut Report) -> Result<Causes, Error> {
    let output = replay_feed(input)?;
    report.merge_report(output.report);
    let mut unresolved: BTreeMap<_, Vec<u64>> = BTreeMap::new();
    for (index, revision) in output.matches {
        let UnresolvedWrite { attempt, revisions, .. } = &input.requests.unresolved[index];
        // A cancel-all may cause several transactions, so each of its matches counts as a request of its own.
        let part = is_cancel_all(attempt).then_some(revision);
        unresolved.entry((attempt.request_key, revisions.end, part)).or_default().push(revision);
    }
    let mut causes = Causes::default();
    (causes.requested, causes.unresolved) = (output.requested_revisions, unresolved.into_values().collect());
    causes.unverifiable.extend(output.unverifiable_revisions);
    input.requests.acknowledged.iter().for_each(|write| causes.add_acknowledgement(write.revision));
    Ok(causes)
}

/// Completes the check of a run from one summary for each partition. A missing partition is unverified.
pub fn merge_summaries(summaries: Vec<Summary>) -> Result<Report, Error> {
    let partition_count = summaries.first().map_or(1, |summary| summary.partition.count);
    let has_all_writes = summaries.iter().all(|summary| summary.has_all_writes);
    let (mut report, mut causes, mut timeline) = (Report::default(), Causes::default(), Timeline::default());
    let (mut indices, mut chunk_digests) = (BTreeSet::new(), ChunkDigests::new());
    let mut feed_ranges = BTreeSet::new();
    for summary in summaries {
        let Partition { index, count } = summary.partition;
        if count != partition_count || !indices.insert(index) {
            let message = format!("partition {index} of {count} is repeated or not one of {partition_count}");
            return Err(Error::Format(message));
        }
        report.merge_report(summary.report);
        causes.merge_causes(summary.causes);
        timeline.merge_timeline(summary.timeline);
        timeline.compact_points();
        let outer_chunks = summary.chunk_digests.first().zip(summary.chunk_digests.last());
        feed_ranges.extend(outer_chunks.map(|(&((first, _), _), &((_, last), _))| (first, last)));
        for ((first, last), digest) in summary.chunk_digests {
            if *chunk_digests.entry((first, last)).or_insert(digest) != digest {
                let message =
                    format!("partition {index} received another feed in revisions {first} to {last}");
                report.add_violation(ViolationKind::FeedFork, message);
            }
        }
    }
    if let [(first, last), .., (other_first, other_last)] = Vec::from_iter(feed_ranges)[..] {
        report.add_unverified(format!(
            "partitions recorded revisions {first} to {last} and {other_first} to {other_last}, so the ends of \
             their feeds are not compared"
        ));
    }
    timeline.check_order(&mut report);
    let unexplained_revisions = causes.find_unexplained_revisions(&mut report);
    if indices.len() < partition_count as usize {
        report.add_unverified(format!("only {} of {partition_count} partitions are present", indices.len()));
    } else if has_all_writes {
        causes
            .remove_unverifiable_revisions(unexplained_revisions, &mut report)
            .into_iter()
            .for_each(|revision| report_unexplained_revision(revision, &mut report));
    }
    Ok(report)
}
