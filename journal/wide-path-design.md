# Design of the wide path

This page specified the path before it was built. [The journal of the stripes](stripes.md) lists where the product differs from section 3. [The model](wide-path-model.md) gives the reasons and the numbers, and
[the skeleton](wide-skeleton.md) the latency that is reachable. A name in `CamelCase` within brackets is a guard of
[`folkring-model`](../crates/folkring-model/src/wide_path). Each needs a simulator scenario that fails without it. **Not modelled** marks a rule that only reasoning supports.

```text
client -> gateway + proxy <-> cache partitions
                 | body
           three log servers of a stripe
                 | keys
              leader -> followers -> log servers -> machine logs, caches, feed relays
                 ^         order                parts       |
                 +------------------ collectors <-----------+
leader -> log server -> proxy -> gateway -> client
```

| Term | Meaning |
|---|---|
| Body | One proxy's batch: the fields of today's `Certify`, with the candidates in today's encoding |
| Stripe | Three log servers, one in each zone. Its **carrier** is the one that talks to the leader. |
| Keys | The columns that the carrier extracts from a body |
| Order | What an entry holds in place of transactions: the bodies' names and outcomes |
| Part | The transactions of one entry that come from one stripe |
| Cut | The end of the gapless revisions that a recovery finds |

Stripes, cache partitions and gateways without the log are three independent switches. Section 1 applies to every cluster.

## 1. The stable prefix replaces the dependency copies

The stable revision keeps its definition: every transaction up to it is on a majority of **each** shard that it touches, or in hints
[`StableOnEveryShard`]. While a slot moves, its transactions touch the source and the destination [`MoveTouchesBothShards`]. So the
destination's hints must include the slots that it is receiving.

One function in `folkring-wire` gives a transaction's **dependency**, for the proxy and for the recovery. It needs no new stored field.

| Transaction | Dependency |
|---|---|
| A post without a key | 0 |
| A loop, an edit, a fill, or a cancel or put that changes an existing offer | The highest `previous_version` of its changes |
| Any other: a logged rejection, a cancel or put without a change, a put that creates or adopts, each part of a cancel-all, an expiry | Its own revision [`UnchangedDependsOnAll`] |

| Output | It waits until |
|---|---|
| `COMMITTED` | A majority of each touched shard is durable at its revision [`AwaitOwnShards`], and the stable revision has reached its dependency [`AwaitStablePrefix`, `TransitiveDependencies`]. |
| A stored result, for a retry | The first of those. It comes from a replica, so it is stable. |
| A rejection or a dry run | The stable revision has reached the newest version that decided it, or the revision of a logged rejection. The durable revision of that version's shard no longer suffices [`ShowStablePrefix`]. |
| A read, the feed, the stale filter | The stable revision, as today |
| A halt, a suspension, a revocation | One shard's majority has the map, and the stable revision has reached the map's entry. There is no timeout [`ReplyAwaitsShard`]. |

**Replicas** apply an entry only when the stable revision has reached its last revision [`ApplyStablePrefix`]. Their slice logs and checkpoints therefore
hold only stable entries, and a restart replays them as today. Caches keep applying committed entries.

- The unstable suffix is in the machine log. A replica that the machine log does not cover syncs it in a `SliceStore` of its own, and reports that.
  Otherwise nothing becomes stable again [`SyncBeforeApply`].
- An entry with a map has no transactions [`MapWithoutTransactions`]. A replica syncs a map only when it applies it, so it would otherwise wait for itself.
- The machine log should keep covering a replica across a map that leaves its slots unchanged, or every map costs one more round of durability. **Not modelled.**
- A replica's lag, for the credits and for the machine log's limit of one second, counts from the stable revision. Otherwise one dead shard throttles all.

**A recovery** pauses and surveys the replicas as today [`PauseSurveyedShards`], and drops replaced terms from the suffixes as today. It never reads a body.

1. The base is the highest revision that a surveyed replica has applied.
2. It joins the unapplied slices, the machine logs' suffixes and the hints. The cut is the end of the gapless revisions after the base [`CutFromSlices`].
3. It keeps every transaction up to the cut, and each later one whose dependency is at most the cut [`KeepIndependents`, `DropDependents`].
4. Each shard receives the kept transactions after its applied position. Entries that end at or before the cut keep their positions, and later ones are renumbered.

No step needs what a replica has applied, so `coverage.rs`, the check of shared loops and `check_dependencies` go. The check for missed maps stays.

**Upgrade. Not modelled.** An earlier release has applied unstable entries, and has acknowledged writes on the strength of copies. So the first leader with this rule sets `has_stable_prefix` in the map.
A replica that has applied that map proves that every older entry is stable. Until a surveyed one has, the command refuses and names the previous binary. `Control::Dependencies` must still decode.

## 2. Hints without bodies on the leader

Hints remain [`StoreHints`]. The leader still decides which shard lags and which is the witness, and counts `Held`. It no longer reads or sends slices.

| Message | Fields | Meaning |
|---|---|---|
| `HintMessage::Collect`, leader to witness replica | `shard_id`, `slots`, `after_index`, `last_index` | Replaces `Store`. The replica fetches these slices like any lagging subscriber: from a sequencer, or from a log server of each stripe. |
| `FetchLog`, lagging replica to witness replica | As today | The witness answers from its hints when the log is truncated or a body is lost [`CatchUpFromHints`]. |

A witness stores only merged, consecutive slices [`AwaitEveryHintPart`], so `HintRange` and the files are unchanged, and so is `Release` [`ReleaseSyncedHints`].
The log is truncated only up to the index that each shard has synced or has hints for. A sequencer's checkpoint then retains slices only for the start of a generation.

## 3. Stripes

`BodyName` is `{ base_index, byte_count, hash }`. `base_index` had committed before the body was sent, and `hash` is XXH3-128 of the whole body [`NameByHash`].
The name has no stripe, so a proxy can store the same body on a second stripe.

| Message | From, to | Fields |
|---|---|---|
| `StoreBody` | Proxy, all three servers | `name`, and the body: `batch_name`, `term` [`TermInBody`], `tick`, `map_version`, `positions`, `demand`, `candidates` |
| `BodiesSynced` | Log server, its two peers; after each group sync | `names` [`SyncBeforeConfirmation`], `load_percent` |
| `CertifyKeys` | Carrier, leader; once per tick | `stripe_id`, `load_percent`, and for each body with two syncs [`TwoConfirmations`]: `name`, the body's fields without `candidates`, the two `holders`, and the keys of section 4 |
| `StripeProgress` | Leader, carrier; once per tick | `term`, `commit` position, `durability`, `grant`, `clock`, `carrier`, and `returned`: batch names with the cause `Term`, `Horizon`, `Admission` or `Holder` |
| `Verdicts` | Carrier, proxy | As today. `verdicts` holds the body's outcomes from the committed order. |
| `FetchVerdicts` | Proxy, another server of the stripe | `batch_name`. The reply has only the stable revision, and the proxy polls for the shards as today. |
| `FetchBody`, `FetchedBody` | Log server, a peer or the body's proxy | `name`; `name` and an optional body |
| `FetchPart` | Consumer, any log server | `stripe_id`, `after_index`, `slots`, `projection`. The reply is `FetchedLog`. |
| `LogStart` | Leader, log servers; periodically | The index and the horizon of its first entry |

A body without candidates is a read. The carrier forwards it without a sync. The leader still accepts `Certify` with inline candidates, for expiries, during widening and while no stripe has a majority.

**The leader** certifies a batch name once per term, whoever carries it [`CertifyNameOnce`]. It returns a body whose `base_index` is below the horizon [`RefuseBeforeHorizon`], or whose
holder has left the map. The horizon follows the commit index by three health intervals. An entry's payload is then:

```text
Order       = 0, horizon, stripe_set, inline_stripe, [OrderedBody], inline_transactions
OrderedBody = stripe_id, name, batch_name, previous_revision, transaction_count, exceptions
```

`stripe_set` lists the stripes that have transactions in the entry. `inline_stripe` is the healthy one whose part includes `inline_transactions`.

**A log server** follows the orders from its zone's follower, uncommitted ones included. It builds its part only from the entry and the bodies [`InputsFromEntry`]: the revisions and
the log time come from the entry, and so must the cluster version and any rewind of the time. A subscriber names its slots, so slicing needs no map.
It publishes a part of every entry, with `stripe_set`, through today's `Publisher` and `Tail`.

**A consumer** is a machine log, a cache, a top feed relay or a witness. It has one subscription per stripe, and merges the parts by revision. An entry is complete with the parts in its
`stripe_set`, which any one part states [`SkipEmptyParts`]. A machine log reports only complete entries without a gap [`AwaitEveryPart`]. Nodes below a consumer are unchanged.

**Deleting.** A log server deletes a body whose `base_index` is below the horizon of an entry that the leader has truncated. That entry is committed [`CommittedHorizon`], and by section 2 it is stable [`RetainUntilStable`].

**A start.** Any disk may be empty or old. The server obtains a commit index by a linearizable read, and copies the ordered bodies that it lacks [`RefillBeforeHealthy`]. It is healthy when the horizon has
passed that index [`HorizonBeforeHealthy`]. It takes new bodies meanwhile, and copies any body that an order names and it lacks.

### Slow and lost machines

| Late | What happens |
|---|---|
| One log server's sync | Nothing waits for it. |
| The carrier | A peer carries a body when two entries have arrived since its second sync and neither names it; the third server does so after three. So a stalled leader causes no duplicates. The leader makes the server whose copy it certified the carrier. |
| The whole stripe | The proxy stores the same body on another stripe after its hedge delay, for at most a tenth of its bodies, and changes its stripe by the rule for slow routes. |
| A part | A consumer that has other parts of an entry and lacks one after the hedge delay sends `FetchPart` to that stripe's server in another zone. If that wins repeatedly, it moves its subscription. |
| Two servers, for good | The proxy keeps each body until its entry is stable, also after the requests' deadlines, and answers `FetchBody` [`ProxyRetainsBody`]. Without a verdict, it keeps it until the start of the next term is stable, or until the horizon. Any log server can build any part. Clearing continues, as with two of five voters lost. |
| Two servers and the proxy, if the third never received the body | The stable revision stops. A recovery by section 1 starts a new generation without that body [`RecoverLostBody`]. |

For that last case, `accept-surviving-disks` must not take its shortcut of continuing the sequencers' log. The new generation empties the window, also in a surviving leader [`EmptyWindowInNewGeneration`], the caches and the body stores.
The model lets a recovery start at any time, and the sequencers know the newest map. So the leader may start it without an operator, once a part has been unavailable for `replacement_delay_ms`.
It should not while more than a quarter of the machines are silent, because a new generation makes every feed subscriber load a snapshot.

After it has sent a body, a proxy answers `REFUSED` only for the leader's refusal or return [`RefuseByVerdictOnly`]. A gateway or a client that hedges reports `REFUSED` only if every copy was refused [`RefuseEveryCopy`].

**Credits. Not modelled.** The proxy already measures the latency of the whole path. But `BASE_LATENCY_TICKS` and `pipeline_depth` assume the inline one, and must come from one count of the map's stages. The load of
log servers and caches must reach the leader's `load_percent`. A hedged copy takes no credit. The five overload scenarios that [the experiment](striped-log.md#checks) failed are the test.

## 4. The thin leader

[The thin leader](thin-leader.md) describes what was built, and where it differs from this section. "The experiment" is the prototype in `experiments/wide-path` at commit `640ee5d`. It lacked the proxy's and the log server's encoding of bodies and transactions, and full disks.

| Per body | Content |
|---|---|
| `validated_at` | The revision of the oldest lookup of any candidate [`OldestLookup`] |
| `valid_until` | A log time, say 10 s after the carrier's. After it the whole body is validated again [`BatchDeadline`]. |
| `min_id_time_s`, `min_close_time` | The minima over its candidates, for the id and fill horizons. Not in the experiment. |
| `tags` | 1 byte per candidate: the form, the id keys and the number of offers |
| `id_keys` | 4 bytes each: the slot and 20 bits of the hash. A match only causes another validation [`FingerprintOnlyRevalidates`], and is checked first [`IdBeforeOffers`]. |
| `offer_ids` | Whole ids [`WholeOfferIds`], as distances from the body's highest, in the fewest bytes that fit all |
| `values` | Integers of 1, 2, 4 or 8 bytes with their lengths in a separate column, and byte strings, by the next table |

A candidate is **short** if only the absence of writes matters, and otherwise **full**. A full offer has its validated state and its operation: a byte of flags, the quantity, and whichever of
`terms_version`, `version`, `filled_quantity`, `lot_size`, `minimum_fill`, `expires_at` and `status` are unusual. It counts as validated at the later of `validated_at` and its version.

| Operation | Id keys | Offers | Values | On a newer write |
|---|---|---|---|---|
| Post; a rejection that the proxy wants logged | 1 | 0 | None | |
| A permanent rejection whose id was checked too early | 1 | 0 | None; it takes no revision | |
| `EXACT` loop that is valid until `valid_until`, with no version after `validated_at` [`ShortLegPrecedesBatch`] | 1 | 3 to 8, short | The filled quantity after each leg [`ShortLegStatesFill`] | Rejected |
| Any other `EXACT` loop; `SAME_TERMS` | 1 | 3 to 8, full | The leg's quantity; its version only if the validated state rejects it | Applied to the newest state |
| Cancel | 1 | 1, full | | Applied |
| Owner's fill | 1 | 1, full | The quantity | Applied. A temporary rejection is logged [`LogTemporaryRejections`]. |
| Edit | 1 | 1, full | The `StateEdit` unless it is empty, and the wants and the identity **only if it replaces them** | Applied. It inherits the other field [`InheritWants`]. |
| Expiry | 0 | Any number, full and distinct | | Applied; without a change it takes no revision |
| Cancel-all | 1; 0 in a middle part | Up to 256, full | | Applied |
| Put that creates | 2, both recorded | 0 | None | The key's match causes another validation. |
| Put on an existing offer | 2; the key is recorded only by an adoption | 1, full | The `StatePut`, both fields of the terms, and for each a bit that it differs from the validated one | As in `put.rs` of the certifier. A field differs if it differs from the inherited one, or without one by its bit. The exception states the result. Only the id keys are in the experiment. |

A post or an edit whose expiry precedes `valid_until` must also reach the leader's rules about disputed and unstable times, so such a post is full. The experiment omits those rules.

**The window** is an 8-way table of sequence numbers, and a ring of writes that forms a chain of recent writes for each offer. A short leg adds its revision and filled quantity, and a full offer its resulting state. To resolve an offer, go back to the newest full state or to the
validation, and add the newest filled quantity. If the chain ends earlier, validate again [`ChainReachesValidation`]. A new leader's window starts after its whole log [`FloorAtLogEnd`].
Followers receive no keys, so it cannot start warm.

**Outcomes.** A candidate that commits against its validated states takes no byte. Any other has an exception: the count since the previous one, the decision with the cause of a refusal, the newer state of each overwritten offer, and inherited terms.
`resolve_candidates` repeats the operations on those states. The log server builds transactions from its result and the proxy builds responses, so it replaces `Verdict` and `Patch`.

**Halts, suspensions and revocations** raise `admission_version` in the map, which generalizes the revocation version. The leader returns any body with an older `map_version` from the moment that it **proposes** that map
[`HaltFromProposal`]. Today's check uses the committed map, which suffices only for a revocation. The proxy then decides each request under the new map, so the leader needs no member or subject.

## 5. Cache partitions

`Role::Cache(partition)` owns a range of slots, with two or three copies in different zones. It is today's `Cache` behind a slice of `Projection::ForProxies`. It answers `Validate` like a replica, with
its position, and with a new `Answer::Unknown` that sends the check to a shard. With no partitions, the proxy calls the same type in its own process.

- A proxy asks two copies and takes the first reply whole.
- It rejects only if the id was absent at a revision no older than the cause [`IdNoOlderThanCause`]. That is today's `reject_since`.
- A partition answers `Unknown` for a slot that it has not copied, and for an id whose time precedes the copy [`UnknownBeforeCopy`].
- A proxy discards a reply from a log generation other than that of its stable revision [`CacheOfOwnGeneration`]. The leader's check of positions does not protect a rejection that never reaches it.
- A dry run needs every lookup at its read revision, as today [`DryRunAfterReadRevision`].
- One old lookup ages its whole body. So `min_revision` is at least the revision of `TermStarted`, and candidates that a shard has answered go into a body of their own. Replicas stop at the stable revision, for up to 300 ms when a shard dies.

A write gateway without the log has no stale filter. It receives the clock, the map version and the stable revision in `Responses`, and forwards feed requests by discovery.

## 6. Stored formats

| Data | Change |
|---|---|
| Cluster map | A new variant of `StoredExtension`: `stripes` with the state `Joining`, `Open` or `Draining` of each, `partition_starts`, `write_gateways_follow_log`, `admission_version`, `has_stable_prefix`, and overrides of the two counts. `Role` gains `LogServer(StripeId)` and `Cache(PartitionId)`. |
| Sequencer's entry | `transactions` may be an `Order`. A sequence of transactions starts with a revision, which is never 0, so old entries decode unchanged. The position's hash covers the bodies through their names. |
| Log server | `bodies-NUMBER.log`, a write-ahead log with one record per body: its name and bytes. The index is rebuilt at a start. A segment is deleted when all its bodies are. |
| Replica | `unstable-NUMBER.log` in the machine log's format |
| Slices, hints, history, archives, backups, the feed | None. A restore creates the layout that its planned load needs. |

Bodies are stored for 65 s, so the encoding of candidates becomes a stored format. It needs a version byte, and a cluster drains its stripes or keeps the old decoder before that encoding changes.

## 7. Widening a running cluster

Each line is one map, and the controller proceeds when the new nodes are healthy. Narrowing is the reverse, and a stripe is removed when its last body is deleted.

1. Add log servers as `Joining`. They follow the inline log, in which the whole entry is the part of `inline_stripe`.
2. Make the stripes the log sources of the consumers, one zone at a time. A sequencer answers a subscription that meets an order with `TooOld` and the map.
3. Mark the stripes `Open`. Proxies that have this map send bodies, and the others still send `Certify`.

A further stripe needs only lines 1 and 3, and a consumer subscribes to it at the first `stripe_set` that names it. For caches, add the partitions and let them copy their slots, then route the lookups to them, and then drop the proxies' own caches.
To change the ranges, start a second set of partitions, and switch.

## 8. What to take from `experiments/striped-log`

The patch predates the split into crates, so copy files rather than apply it.

| File | Use |
|---|---|
| `log_server/{store,audit,retention}.rs`, `stripes/{horizon,fetcher}.rs` | Nearly unchanged. Take the start index from a linearizable read, and drop `untouched_shards`. |
| `stream/subscriber/stripes.rs`, `merge_parts` | Add `stripe_set` and `FetchPart`. |
| `log_server/mod.rs`, `stripes/{mod,order,join}.rs`, the topology's changes | The structure. The carrier is new, and outcomes replace `Exception`. |
| `scenarios/stripes.rs`, `tests/stripes.rs` | The scenarios of its guards, with two syncs in place of three |
| `stripes/sender.rs` | Only the back-off. The proxy no longer collects syncs or strips candidates. |
| `sequencer/log/bodies.rs`, the changes to retention and recovery, `log_server/reads.rs` | Nothing. No sequencer reads a body, and a consumer fetches each stripe's part itself. |

## 9. Steps

Four engineers own disjoint crates. The first change adds the types of sections 3 and 6 to `folkring-wire`, so that nobody waits for that crate later.

| Step | Crates | Change | Gain by itself | Needs |
|---|---|---|---|---|
| A1 | `shard`, `machine-log` | Replicas apply only stable entries. | None; it lands with A2. | |
| A2 | `recovery`, `proxy/responder.rs`, `sequencer/leader/dependencies.rs` | The rules of section 1. Delete the copies and `AwaitVersion`. | No copy of 12% of the log to every replica under `SAME_TERMS`, and no waiting after an election | A1 |
| A3 | `shard/hints.rs`, `sequencer/leader/hints.rs`, `consensus` retention | Witnesses fetch hints and serve them. | The leader no longer reads its log three times while a shard lags. | |
| A4 | `recovery`, `sim` | The recovery from a lost body, by command and then by the leader | A lost stripe needs no backup. | C3 |
| B1 | `certifier` | The experiment's table and chains, for inline candidates | Tables of 6 MiB instead of 84 at scale 20, which send back 1.3% of the validations that are 150 ms old | |
| B2 | `certifier`, `proxy/{candidate,verdicts}.rs` | Outcomes replace verdicts and patches, and the inline leader builds its transactions from them. | The logic exists once before a second user comes. Keep it only if the inline leader is no slower. | B1 |
| B3 | `sequencer`, `certifier` | `admission_version`, `CertifyKeys`, the horizon, orders and `StripeProgress` | The leader's share of the path, measured with the role driver | A2, B2 |
| B4 | `flow`, `stream` reports | Credits from the count of stages; two collectors per third of the storage groups | Storage relays get the second collector too. | |
| C1 | `stream` | A subscriber fetches a late entry from another zone. | A slow follower or relay no longer delays its zone. | |
| C2 | `log-server`, `stream` | The role as a relay, and the merging subscriber: lines 1 and 2 of section 7 | It replaces the storage relays. | C1 |
| C3 | `log-server`, `proxy/submitter.rs` | The body store, the carrier, parts, the refill and the proxy's copy | **Stripes and the thin leader** | A3, B3, C2 |
| C4 | The same | The hedges of section 3 | A slow log server leaves the tail. | C3 |
| D1 | `cache`, `proxy/{lookup,validator}.rs`, `topology` | Cache partitions, with two copies | Wide offers fit, and proxies stop following the log. | |
| D2 | `gateway` | Write gateways without the log | A write gateway's load no longer grows with the cluster's. | D1 |
| D3 | `topology`, `controller`, `deployment` | The counts from the planned load, section 7, replacement and drain, status, metrics and the console | An operator needs no option. | D1; C2 for stripes |
| D4 | `sim` | Random faults and the overload scenarios on wide layouts | | C3 |

The longest chain is B1, B2, B3, C3. B3 can start from the experiment's certifier beside the inline one if B2 is late, and C3 can be tested against that certifier in the same way.
