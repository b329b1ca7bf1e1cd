# The manual's pages for users

**Problem.** The ten pages for users had 16,100 words. Each bug fix had added a sentence or a table row, so the pages listed special cases and
did not teach the rules behind them. Those on concepts, solvers and clients had no example at all.

**Method.** Each page now starts with a task and an example that a test runs, and then states a few rules. A fact stayed if a user must act on it.
Timers and thresholds that a user cannot change left the manual. Most were already in the doc comment of their module, and the others are below.
The benchmark's exact method moved to `benchmarks/README.md` and `crates/folkring-role-driver/README.md`. The compact encoding is a
specification, so only its introduction changed. A language model wrote the pages, and no person has reviewed them.

## Details that left the manual

### Offers and keys

- In a mass expiry, all shards together close 32,000 offers per second, but each at least 4,000. One member's offers are on one shard. Offers
  that expire at other times do not wait behind them. The rates fall while a write takes more than about 100 ms ([mass-expiry.md](mass-expiry.md)).
- The terms of a put include `client_reference` and the order of `wants`. After retention has deleted a key's closed offer, a put still gives
  `CLOSED`, with only `offer_id`, `version`, `member_id`, `status` and `offer_key`. A closed offer that was adopted shows its key only in the
  results of puts and lookups by key.
- A [late cancel](late-cancels.md) changes neither the offer nor the feed. It counts only if the offer got its key while it was open, and only
  while that offer is the key's latest. `allow_reopen` counts only if the offer has its key by then. A cancel-all cannot reach closed keys,
  because they are stored by their hashes.
- Fills that 0.2.0 or earlier stored get their [neighbours](neighbours-of-fills.md) from the receipt at each read, which asks every shard.

### API

- `status=all` searches the closed offers of the member's slot, which has 1/4,096 of all members. `status=closed_in_slot` lists all of those for
  the import, and needs access to the whole book.
- The copy for a [paged download](paged-downloads.md) takes 10 to 30 bytes per offer and at most about 20 s. Downloads of one revision share it.
- A busy gateway paces downloads unless one would take more than 20 s, limits a catching-up feed to twice the feed's rate, and can hold a
  rejection for one tick. An idle feed first repeats its revision after 100 ms. Event streams have `X-Accel-Buffering: no` for nginx.
- At the gateway's limit of 512 MiB of unread responses, each subject may still hold 128 KiB.

### Controls

- The map keeps the ids of the last 1,024 commands, so a delayed attempt cannot undo a later command unless that many lie between them. A late copy of a
  suspension fails with 400 if the member was resumed and has offers again ([suspension-cancel.md](suspension-cancel.md)).
- A rate holds on average, and a subject pays a short excess back. A paused subject can repeat about 100 committed writes per second. Concurrent posts of one
  member through different gateways can take further rounds to the leader ([quotas.md](quotas.md)).

### Import

- A row with the former reference of an offer that was adopted under another key changes nothing, and is an error if its terms differ. Once that
  offer has been filled or has expired, a sync posts the row under its own key.
- An earlier release's import is also recognized by its request ids. The import tests two ids per new row with fills of an offer that does not
  exist, which the metrics count as rejections. It does so only with `fill_retention_ms`, or where the file omits an edited, filled or closed offer
  of the row's member and good. An offer that retention has removed stays closed even in a sync. One from a plain post leaves no trace, so a new
  row whose `offer_id` could be such an offer's needs `--exact-references`.
- If concurrent imports give a new offer different terms, the first posts it, and the others stop or, with `--update` or `--sync`, edit it.
- References are similar if they differ in letter case, spaces, a final period, typographic punctuation, Unicode form, the encoding, or the format
  of a number, date, time, truth value, fraction or formula (`crates/folkring-csv/src/spelling.rs`). Differences of text and of a number's format
  are also an error between two rows with the same member, good, quantity and `offer_id`. So is a file whose new references are mostly ids of
  omitted offers, as in an export with a solver's token.

### Clients

| Mechanism | Values |
|---|---|
| Rebalancing | Writes move if their gateway is replaced or the list's length changes. A feed moves only if its gateway leaves the list or the list grows by more than a tenth. |
| Messages | A message ends after 32 KiB, or 4 KiB if it repeats writes or results take over a second. |
| [Probes](standing-alternatives.md) | Every 0.4 s while writes are in flight, and at once after an unusual wait of at least 20 ms. The budget of copies is a tenth of the batches plus 32. A client returns to a slow gateway after 10 s at the earliest, which doubles with each move. |
| Two copies | A write fails only when both have failed, and is `REFUSED` only if both were. |
| Load balancer | The 2 s of silence double up to three times while no write gets a verdict. |
| [Downloads](divided-downloads.md) | A part moves after 2 s and three times the median part's duration, or after 5 s without a byte or an answered ping. |
| Pages | Each retry requests a quarter of `page_size`, down to 100. |
| [Feeds](late-feeds.md) | A second stream opens after 250 ms of silence (1.25 s while idle), or after about a second of frames that are 40 ms late. It wins with a lead of 20 ms. The limits double while moving does not help. |
| Dead gateways | After 250 ms a read pings the next gateway, and after another 250 ms all of them. `read_endpoints` get a head start of 100 ms. |
| Connections | An HTTP/2 ping after 5 s without a frame; closed after 15 s without a byte. A name lookup that takes over 100 ms yields to the last addresses, and the next address is tried every 250 ms. |
| Certificates | The first DNS name is `machine-N.folkring.internal`. A client refuses `removed_machine_ids` and all ids below `first_machine_id`. |
| Stale books | The limit of the lag is at least 3 s. An idle book reads the cluster's revision when no frame is younger than a second. |
| `write_batch` | After one request timeout without any verdict, the unsent writes are `REFUSED`. |

### Solver

- If 2,048 rounds do not converge, the quantity function tries only solutions in which all legs but one trade at their limit. That is exact for a product of 1.
- A change starts a beam search of 32 edges per path length. A quarter of the time goes to the scan, with beams of 64 to 4,096. Sweeps use 32, 1,024
  and then no limit. `truncated_search_count` counts the searches at the step limit, or all open offers if the sweep was stopped.
- A leg that gives `g` and receives `r` adds `r - g * limit_receive / limit_give`, times the received good's value, to the surplus. The unit is the good
  that most offers give. The planning ends within 0.5% of the bound or after three attempts without progress. A finished plan is proposed whole, and a
  signal during the planning proposes nothing.
- `evenness` is one minus the largest share of the logarithmic gains, scaled to the range from 0 to 1, and averaged over the loops with a surplus.
- The market of `bench-market` has 40% posts, 25% edits and 35% cancels, and no initial loop. A planted loop has 3 to 8 legs with a margin of 0.2% each,
  which are posted in random order within 2 s.
