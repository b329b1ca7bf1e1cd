# Bugs

The [journal](../README.md) has the design decisions.

## Commit `af3ef0f`

| Entry | Bug |
|---|---|
| [batch-timeout-in-an-outage](batch-timeout-in-an-outage.md) | A large batch took one request timeout for each 8,192 writes |
| [control-group-limits](control-group-limits.md) | The cache ignored a version-1 control group |
| [events-behind-nginx](events-behind-nginx.md) | nginx delayed an event by 87 s |
| [fast-gateway-clock](fast-gateway-clock.md) | One gateway's fast clock failed its clients with `UNAUTHENTICATED` |
| [fetch-backoff-after-a-lost-body](fetch-backoff-after-a-lost-body.md) | Gateways waited for an old fetch after the log's recovery |
| [gateway-without-proxies](gateway-without-proxies.md) | A gateway that reached no proxy counted as healthy |
| [recovery-after-a-silence](recovery-after-a-silence.md) | A recovery on a slow link counted running sequencers as stopped |
| [silent-name-server](silent-name-server.md) | A silent name server kept nodes and commands from connecting |
| [stacked-backup-mounts](stacked-backup-mounts.md) | A follower ignored an archive that was mounted over a mount point |
| [stale-book](stale-book.md) | A stale book answered without notice |
| [stripe-without-a-position](stripe-without-a-position.md) | A cache waited for the log for good |
| [vanished-clients](vanished-clients.md) | Event streams of a vanished host stayed open for 942 s |
| [until-idle-under-steady-writes](until-idle-under-steady-writes.md) | A search with `until_idle` never ended under steady writes |
| [put-after-an-ended-jump](put-after-an-ended-jump.md) | A put was refused for a time jump that had ended |
| [first-start-with-fast-clocks](first-start-with-fast-clocks.md) | The simulator expected a time jump at a cluster's first start |
| [rebuild-beyond-the-simulator-timeout](rebuild-beyond-the-simulator-timeout.md) | A rebuild took longer than the simulator waits |
| [endless-backlog](endless-backlog.md) | A proxy's backlog never ended when the path had become longer |
| [history-counted-twice](history-counted-twice.md) | A replica with a damaged log counted history twice |
| [needless-time-jumps](needless-time-jumps.md) | A briefly slow clock, or a small correction, left a jump that refused writes |
| [refill-after-a-deposed-leader](refill-after-a-deposed-leader.md) | A log server waited for entries that never committed |
| [early-expiry-at-a-rebuilt-replica](early-expiry-at-a-rebuilt-replica.md) | A gateway reported one replica's expired revision while the other two were down |
| [undecodable-batches](undecodable-batches.md) | Submissions and responses are dropped; why the other batches still stop their recipient |

## Release 0.2.0

Release 0.2.0 is commit `4081e11`. Each entry says who found the bug, how it showed, its cause, the fix or the attempts, and its test.

| Entry | Bug |
|---|---|
| [activity-after-retention](activity-after-retention.md) | `/v1/activity` failed after the fill retention |
| [added-failure-domain](added-failure-domain.md) | Replicas did not move to an added failure domain |
| [addition-during-removal](addition-during-removal.md) | `add-machines` succeeded for a host that was being removed |
| [advice-without-missing-nodes](advice-without-missing-nodes.md) | A refused recovery advised starting nodes that ran |
| [archive-location-check](archive-location-check.md) | A wrong archive location went unreported until the first upload |
| [backup-during-slot-move](backup-during-slot-move.md) | A slot move ended a long backup |
| [book-outage](book-outage.md) | A book that answered throughout an outage |
| [cancel-all-after-result](cancel-all-after-result.md) | A cancel-all closed an offer after its result |
| [cancel-during-a-slot-move](cancel-during-a-slot-move.md) | A committed cancel-all left an offer open after a recovery |
| [catalog-format](catalog-format.md) | Release 0.2.0 aborted on a new catalog |
| [clients-after-a-denied-token](clients-after-a-denied-token.md) | Clients treat one denial as final, and large batches outlast their timeout |
| [concurrent-imports](concurrent-imports.md) | Concurrent imports |
| [console-after-sign-out](console-after-sign-out.md) | The console after a sign-out |
| [continued-old-log](continued-old-log.md) | A continued log that an absent machine was ahead of |
| [copies-from-a-damaged-replica](copies-from-a-damaged-replica.md) | A replica with a failed scrub refused every copy |
| [copies-from-one-source](copies-from-one-source.md) | Concurrent copies all read one replica |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes cost together |
| [covered-backup-archive](covered-backup-archive.md) | A follower returned to the archive beneath a mount point |
| [credits-after-a-change](credits-after-a-change.md) | A burst and a longer tick each reduced the throughput |
| [dead-read-gateways](dead-read-gateways.md) | Feeds stalled on dead gateways |
| [denied-write-outcome](denied-write-outcome.md) | A denied write was called rejected |
| [drain-and-old-revisions](drain-and-old-revisions.md) | Three drains expired a revision after 9 s |
| [dry-run-shard](dry-run-shard.md) | A dry run needed an unrelated shard |
| [end-record-of-a-continued-archive](end-record-of-a-continued-archive.md) | A continued archive could lose its end unnoticed |
| [end-record-timeout](end-record-timeout.md) | One unanswered request stopped a follower for 15 minutes |
| [epochs-of-separate-archives](epochs-of-separate-archives.md) | Restores from two archives can share revisions |
| [exit-reasons-on-hosts](exit-reasons-on-hosts.md) | The status of several hosts lacked exit reasons |
| [expired-fills-in-listings](expired-fills-in-listings.md) | Listings showed parts of expired loops |
| [expired-offer-in-memory](expired-offer-in-memory.md) | A closed offer stayed readable after `fill_retention_ms` |
| [expiry-during-a-slot-move](expiry-during-a-slot-move.md) | A slot move's fenced source stopped the expiries of its destination |
| [expiry-rejection-after-an-election](expiry-rejection-after-an-election.md) | A loop that was rejected as expired committed after a recovery |
| [expiry-rejection-with-lost-logs](expiry-rejection-with-lost-logs.md) | A loop that was rejected as expired committed after lost logs and slow clocks |
| [expiry-with-one-fast-clock](expiry-with-one-fast-clock.md) | One fast clock slowed a mass expiry |
| [failed-proposal-lookup](failed-proposal-lookup.md) | A failed lookup of a proposal looked like a write's result |
| [failing-disk-erased-a-log](failing-disk-erased-a-log.md) | A disk that failed all reads made a sequencer erase its log |
| [false-reason-of-a-refusal](false-reason-of-a-refusal.md) | A refused recovery gave a false reason |
| [fault-injector-forks](fault-injector-forks.md) | The fault injector stalled the load generator |
| [fetch-on-a-slow-link](fetch-on-a-slow-link.md) | A fetch over a slow link never completed |
| [fill-horizon-after-a-rewind](fill-horizon-after-a-rewind.md) | With fill retention, the log time stayed ahead of corrected clocks |
| [finder-hidden-loops](finder-hidden-loops.md) | A reserved loop hid other loops |
| [finder-old-book](finder-old-book.md) | A loop finder that searched an old book |
| [finder-old-revision](finder-old-revision.md) | A loop finder that caught up to an old revision |
| [finder-outage](finder-outage.md) | A finder that should stop when idle waited through an outage |
| [finder-reservations](finder-reservations.md) | Reservations lost with a new snapshot |
| [finder-truncated-search](finder-truncated-search.md) | An idle finder hid a loop behind a truncated search |
| [first-start-enumeration](first-start-enumeration.md) | Faults at every step of a first start |
| [follower-resume](follower-resume.md) | Listing the archive could outlast the cluster's log |
| [follower-without-an-end-record](follower-without-an-end-record.md) | The first resumption of an old archive left a gap |
| [frozen-book](frozen-book.md) | A book that froze without an error |
| [full-shard-last-slots](full-shard-last-slots.md) | A full shard kept its last slots |
| [gap-in-a-concurrent-listing](gap-in-a-concurrent-listing.md) | `restore` reported a gap in an intact archive |
| [gateway-calls-on-a-slow-link](gateway-calls-on-a-slow-link.md) | A gateway discarded the sequencers' late replies |
| [gateway-discovery](gateway-discovery.md) | Gateways that closed before clients knew the others |
| [generation-without-stored-slices](generation-without-stored-slices.md) | A second loss of the logs after a recovery by release 0.2.0 |
| [header-limit](header-limit.md) | Headers above the limit were accepted |
| [hint-beyond-the-witness](hint-beyond-the-witness.md) | A recovery dropped a hinted write |
| [hinted-handoff](hinted-handoff.md) | A shard that lags when the log is lost |
| [hints-and-copied-replicas](hints-and-copied-replicas.md) | A recovery was refused after replicas had copied their peers |
| [hints-for-a-move](hints-for-a-move.md) | Hints that fell behind for the destination of a move |
| [horizons-after-slow-clocks](horizons-after-slow-clocks.md) | The correction of slow clocks expired new fills |
| [id-conflict-message](id-conflict-message.md) | `ID_CONFLICT` claimed a commit for a rejected id |
| [id-index-completeness](id-index-completeness.md) | Does a scrub need to verify that the id index is complete? |
| [idle-write-stream](idle-write-stream.md) | An idle write stream outlived its token |
| [import-absent-columns](import-absent-columns.md) | An update that cleared terms without a column |
| [import-across-releases](import-across-releases.md) | Imports of two releases posted a row twice |
| [import-blocks](import-blocks.md) | Offers with one reference were imported one at a time |
| [import-cell-counts](import-cell-counts.md) | Rows with too many or too few cells |
| [import-changed-references](import-changed-references.md) | References that a spreadsheet changes |
| [import-closed-remainder](import-closed-remainder.md) | The remainder of an offer that closed with another total |
| [import-corrected-sibling](import-corrected-sibling.md) | A new row with the earlier terms of a sibling |
| [import-dry-run-closed-count](import-dry-run-closed-count.md) | A dry run counted a closed offer as absent |
| [import-edit-ids](import-edit-ids.md) | The ids of an import's edits |
| [import-empty-offer-id](import-empty-offer-id.md) | An alternative without its `offer_id` |
| [import-equal-offers](import-equal-offers.md) | Imports miscount equal offers after corrections |
| [import-ids-of-0-2-0](import-ids-of-0-2-0.md) | The import missed two kinds of write by release 0.2.0 |
| [import-line-endings](import-line-endings.md) | CR CR LF line endings |
| [import-named-offer](import-named-offer.md) | A new row took the offer that another row named |
| [import-of-0-2-0-skips-row](import-of-0-2-0-skips-row.md) | The import of release 0.2.0 skips a row after this release corrected an offer back |
| [import-offer-counted-twice](import-offer-counted-twice.md) | One offer counted for two rows |
| [import-old-post-counted-twice](import-old-post-counted-twice.md) | An offer of release 0.2.0 counted for two rows |
| [import-owner-edit](import-owner-edit.md) | An unchanged file posted a row again after an owner's edit |
| [import-repeated-edit](import-repeated-edit.md) | Concurrent imports applied an edit twice |
| [import-rows-above-header](import-rows-above-header.md) | Offers above the header |
| [import-shared-references](import-shared-references.md) | Imports of offers that share a reference |
| [import-skips-a-row-after-foreign-edits](import-skips-a-row-after-foreign-edits.md) | An import skips a new row after edits that it cannot see |
| [import-unseen-closed-offer](import-unseen-closed-offer.md) | The id of a closed offer counted as another cluster's |
| [import-updated-remainder](import-updated-remainder.md) | A corrected remainder was posted again |
| [interrupted-restore](interrupted-restore.md) | A killed restore left a directory that could not be used |
| [invented-offer-ids](invented-offer-ids.md) | An invented offer id read the whole archive |
| [joining-proxy-memory](joining-proxy-memory.md) | A joining proxy took a gateway's memory |
| [large-cancels-and-credits](large-cancels-and-credits.md) | Cancels with large replies took all credits |
| [large-read-replies](large-read-replies.md) | Replies to reads overflowed a link |
| [large-write-results](large-write-results.md) | Small writes to large offers overflowed a link |
| [leader-with-a-full-disk](leader-with-a-full-disk.md) | A leader whose disk is full |
| [leases-at-the-start-of-a-load](leases-at-the-start-of-a-load.md) | Leases followed the idle time before a load |
| [listing-with-fill-retention](listing-with-fill-retention.md) | An export of fills that never ended |
| [log-before-a-plain-backup](log-before-a-plain-backup.md) | A follower skipped the log before a plain backup |
| [log-gaps-without-transactions](log-gaps-without-transactions.md) | A recovery was refused for a gap that had no transaction |
| [log-recovery-on-slow-links](log-recovery-on-slow-links.md) | A recovery of the log saturated a slow link |
| [lost-final-objects](lost-final-objects.md) | A restore did not notice the loss of the last objects |
| [lost-relay-tier](lost-relay-tier.md) | The loss of all relays of one tier |
| [manifest-checksums](manifest-checksums.md) | A damaged manifest gave a wrong restore |
| [missing-log-segments](missing-log-segments.md) | A replica that had lost its log segments ignored its new ones |
| [monitoring-on-a-cut-off-gateway](monitoring-on-a-cut-off-gateway.md) | A gateway that was cut off showed statistics to a revoked token |
| [node-ids-after-recovery](node-ids-after-recovery.md) | Node ids that a recovery issued again |
| [old-backup-and-new-maps](old-backup-and-new-maps.md) | The backup of release 0.1.0 exited at a map change |
| [old-cluster-time](old-cluster-time.md) | A gateway that caught up reported an old cluster time |
| [one-batch-of-credits](one-batch-of-credits.md) | All of a gateway's credits travelled in one batch |
| [only-proxy-cut-off](only-proxy-cut-off.md) | A leader that the only proxy cannot reach |
| [operator-with-a-removed-certificate](operator-with-a-removed-certificate.md) | A healthy cluster's status was unavailable |
| [outdated-bundle](outdated-bundle.md) | A host with an outdated bundle was reported as healthy |
| [outvoted-start-clock](outvoted-start-clock.md) | A clock step expired offers after restarts with single fast clocks |
| [oversized-log-entry](oversized-log-entry.md) | One batch of edits made a log entry too large to replicate |
| [python-feed-start](python-feed-start.md) | Python's feed missed the changes before its first `next` |
| [python-wrong-types](python-wrong-types.md) | Python values that changed their meaning in JSON |
| [reads-behind-history](reads-behind-history.md) | Downloads and receipts waited behind other reads |
| [reads-that-wait-for-hints](reads-that-wait-for-hints.md) | Reads waited longer for hints than necessary |
| [rebuild-space](rebuild-space.md) | A rebuild needed space for two copies |
| [receipts-at-the-durable-revision](receipts-at-the-durable-revision.md) | Pages of receipts omitted acknowledged loops |
| [receipts-expired-message](receipts-expired-message.md) | The wrong revision in a 410 for receipts |
| [receipts-json-failure](receipts-json-failure.md) | Invalid JSON from `receipts` and `fills` |
| [receipts-without-majority](receipts-without-majority.md) | `folkring receipts` waited without limit |
| [reclaimed-replica-in-a-log-recovery](reclaimed-replica-in-a-log-recovery.md) | A replica that had removed its files did not report the loss |
| [recovery-from-replaced-replicas](../recovery-from-replaced-replicas.md) | A recovery continued from two replaced replicas |
| [recovery-new-shard](recovery-new-shard.md) | A new shard that blocked a recovery |
| [recovery-newer-map](recovery-newer-map.md) | A saved map that no shard had applied |
| [recovery-size-limits](recovery-size-limits.md) | Recoveries that were refused above 24 MiB |
| [recovery-start-revision](recovery-start-revision.md) | Two recoveries with one first revision |
| [recovery-term-starts](recovery-term-starts.md) | A machine log's write that no disk could classify |
| [recovery-without-hints](recovery-without-hints.md) | A recovery refuses a shard that fell behind under release 0.2.0 |
| [reference-log-projections](reference-log-projections.md) | Five seeds in which a version went backward |
| [refused-restore-epoch](refused-restore-epoch.md) | A refused restore used up an epoch |
| [refused-restore-probe](refused-restore-probe.md) | A refused restore marked a mount point as an archive |
| [rejections-for-a-revoked-token](rejections-for-a-revoked-token.md) | A gateway that lagged rejected a revoked token's proposal instead of refusing it |
| [removals-after-a-key-rotation](removals-after-a-key-rotation.md) | A key rotation made clients forget removed machines |
| [removed-machine-certificates](removed-machine-certificates.md) | Clients trusted a removed machine |
| [removed-nodes-fill-a-disk](removed-nodes-fill-a-disk.md) | The directories of removed nodes filled a returning machine's disk |
| [repeated-log-loss](repeated-log-loss.md) | A second loss of the logs during a recovery |
| [replaced-last-holder](replaced-last-holder.md) | A replaced replica that was one of two holders of a write |
| [replacement-before-hints](replacement-before-hints.md) | A replacement deleted the log and the hints that a recovery needed |
| [restart-during-drain](restart-during-drain.md) | A restart waited for a node that had left the map |
| [restore-archive-checksums](restore-archive-checksums.md) | A restore accepted a corrupt history archive |
| [restore-archive-timeout](restore-archive-timeout.md) | One slow response of the history archive failed a restore |
| [restore-memory](restore-memory.md) | A restore kept every version in memory |
| [restore-outage-advice](restore-outage-advice.md) | A restore called an outage damage |
| [restore-time-after-a-rewind](restore-time-after-a-rewind.md) | `restore --time` missed a rewind that no transaction showed |
| [restore-time-and-damage](restore-time-and-damage.md) | A damaged object stopped every restore by time |
| [restore-time-at-the-end](restore-time-at-the-end.md) | A restore by time omitted acknowledged loops |
| [restored-fill-horizon](restored-fill-horizon.md) | A restore brought back expired offers |
| [restored-horizon-after-fast-clocks](restored-horizon-after-fast-clocks.md) | A restore after fast clocks listed parts of expired loops |
| [restored-horizon-in-a-rebuild](restored-horizon-in-a-rebuild.md) | A rebuilt replica loses a restored fill horizon |
| [resubscription-livelock](resubscription-livelock.md) | A slow log entry was resent forever |
| [retry-burst-on-slow-shards](retry-burst-on-slow-shards.md) | Seeds in which a burst of retries gets no result in time |
| [retry-under-another-subject](retry-under-another-subject.md) | A retry under another subject |
| [returning-replica](returning-replica.md) | A replica that missed a recovery showed a dropped loop |
| [revision-read-without-shard](revision-read-without-shard.md) | Commands that needed an unrelated shard |
| [revocation-on-a-cut-off-gateway](revocation-on-a-cut-off-gateway.md) | A gateway that was cut off served a revoked token |
| [revoked-feed](revoked-feed.md) | A revoked token's feed read the log |
| [revoked-subject-limit](revoked-subject-limit.md) | The limit of 50,000 revoked subjects |
| [rewinds-in-old-logs](rewinds-in-old-logs.md) | `restore --time` missed rewinds in logs of release 0.2.0 |
| [saturated-gateway-recovery](saturated-gateway-recovery.md) | Whether a saturated gateway recovers |
| [second-slow-leader](second-slow-leader.md) | A second slow leader that was not replaced |
| [sequencers-that-start-with-fast-clocks](sequencers-that-start-with-fast-clocks.md) | Sequencers that start with fast clocks expire offers |
| [shedding-after-a-handover](shedding-after-a-handover.md) | Gateways shed the backlog of a handover |
| [simulated-bandwidth-limit](simulated-bandwidth-limit.md) | A bandwidth limit that outlasted its end |
| [simultaneous-rebuilds](simultaneous-rebuilds.md) | Two damaged replicas quarantined themselves together |
| [skipped-rotation-restart](skipped-rotation-restart.md) | A key rotation continued past a machine that had not restarted |
| [slot-evictions](slot-evictions.md) | A moved slot hid the destination's local history |
| [slot-move-disk-space](slot-move-disk-space.md) | A slot move filled its source's disks |
| [slow-archive-and-reply-window](slow-archive-and-reply-window.md) | A slow archive blocked reads of the open book |
| [slow-clock-and-silent-sequencer](slow-clock-and-silent-sequencer.md) | One slow clock and one stopped sequencer stopped the cluster's time |
| [slow-clocks-at-a-start](slow-clocks-at-a-start.md) | A rewind outlasted clocks that were briefly slow at a start |
| [slow-link-book](slow-link-book.md) | A book that was too large for its link |
| [slow-link-frames](slow-link-frames.md) | A feed frame that never arrived over a slow link |
| [slow-link-keepalive](slow-link-keepalive.md) | The keepalive closed a busy connection |
| [slow-link-pages](slow-link-pages.md) | Pages that never arrived over a slow link |
| [slow-link-retries](slow-link-retries.md) | A long queued write got no retry |
| [slow-link-writes](slow-link-writes.md) | Bulk writes that collapsed on a slow link |
| [slow-monitoring-routes](slow-monitoring-routes.md) | Monitoring is slow without sequencers, and incomplete on a starved gateway |
| [slow-release-of-moved-history](slow-release-of-moved-history.md) | A slot move freed space slowly on a low disk |
| [stable-revision](stable-revision.md) | Showing and spending only what survives the loss of the log |
| [stale-archive-failures](stale-archive-failures.md) | A failed load outlived the archive's outage |
| [stalled-streams](stalled-streams.md) | A stalled stream outlived its token |
| [statistics-after-disk-replacements](statistics-after-disk-replacements.md) | An idle cluster lost its statistics when its disks were replaced in turn |
| [status-without-shard-majority](status-without-shard-majority.md) | The status missed an idle shard without a majority |
| [stopped-fill-horizon](stopped-fill-horizon.md) | Expired ids stayed on disk after fill retention was turned off |
| [stopped-solver-counts](stopped-solver-counts.md) | A stopped `solve` reported fewer loops than it had cleared |
| [suspended-clients](suspended-clients.md) | A client that missed the replacement of every gateway |
| [time-floors-in-old-restores](time-floors-in-old-restores.md) | Release 0.2.0 misread the time floors of a continued backup |
| [token-create-without-leader](token-create-without-leader.md) | `token create` printed a revoked token |
| [token-expiry-by-a-slow-clock](token-expiry-by-a-slow-clock.md) | A slow clock kept expired tokens valid |
| [token-renewal-in-flight](token-renewal-in-flight.md) | A revocation just after a renewal stopped running commands |
| [tokenless-connections](tokenless-connections.md) | Connections without a token outlived their limit |
| [touched-archive-identity](touched-archive-identity.md) | `touch archive.json` stopped a follower |
| [unmounted-backup](unmounted-backup.md) | A backup's log written beneath a mount point |
| [unmounted-history-archive](unmounted-history-archive.md) | History uploaded beneath a mount point |
| [unreachable-witness](unreachable-witness.md) | A witness that the leader could not reach |
| [unread-responses](unread-responses.md) | Unread responses exhausted a gateway's memory |
| [unreadable-sectors](unreadable-sectors.md) | An unreadable sector causes endless restarts |
| [upload-of-a-lost-log](upload-of-a-lost-log.md) | The history archive brought back a dropped fill |
| [watch-json](watch-json.md) | Wrong fields in `watch --json` |
| [write-stream-token](write-stream-token.md) | Writes kept a replaced token |
