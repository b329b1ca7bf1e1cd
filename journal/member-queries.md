# Member queries and the fill stream

A back end that mirrored the receipts lacked 4% of the fills, because an owner's fill has no receipt. It also could not show
a member's latest fills without reading all earlier ones, list a member's closed offers, or match a fill with its own order.
Two constraints shaped the answers: they must also hold for history that release 0.1.0 wrote, and clearing must not pay for them.

## The reference of a fill

| Option | Verdict |
|---|---|
| Store the reference in each fill | It adds up to 64 bytes to every fill, forever. Old fills would still need another path, and the two paths would disagree after an edit. A loop's receipt lies on a shard that does not know the references. |
| Read it from the offer for each page | Chosen. A closed offer is kept at least as long as its fills, so this works for all data. |

The price is a second round of reads for each page, and that a fill shows the offer's current reference.

## Newest first

The history and the offer store scan only forward. A reverse merge of runs, memtables and archived segments would be a second
implementation of each block format. Reading everything and keeping the tail makes a whole listing quadratic.

A newest-first page therefore bisects for the revision at which its entries start, with forward probes of bounded length, and
then scans forward from there. A member with at most a few hundred entries needs one probe. My first version stopped at the first midpoint
that left few enough entries. That is correct, but a member whose activity ended long ago then gets one empty page for each
halving, and revisions jump after a restore. The bisection now continues until the page is full.

A time bound uses the same idea. The log time never decreases, so a bisection over the member's fills turns a time into a
revision, and no index is needed.

## Closed offers of a member

Closed offers are stored by slot and offer id. An index by member would add a write to each of the 12,500 closures per second at
scale 1, and a migration. The listing instead filters the member's slot, which has 1/4,096 of all closed offers, and reads only the
member field of the others. One step visits at most 16,384, so no other read waits long behind it. At scale 1 a slot gains
260,000 closed offers a day, so the newest pages stay cheap and a listing of a year does not. If that becomes common, the index is the fix.

## The fill stream

| Option | Verdict |
|---|---|
| Give an owner's fill a receipt | Every consumer of receipts would meet a loop of one leg |
| Derive fills from the change feed | The feed lasts 65 s, so a mirror could not resume after a longer outage |
| Index every fill by revision | It stores the 96% of fills that are in receipts a third time |
| Index only owners' fills by revision, and merge them with the receipts | Chosen |

The stream is the receipt query with one more table, so it inherits that query's rules: it ends at the acknowledged revision,
and it refuses a position that retention or a restore has made unusable.

## Timings

These are medians of five in ms, on a heavily shared machine. Four shards held 500,000 closed offers with one fill each, a fifth of
them of the listed member.

| Request | gRPC | HTTP | Command | Python |
|---|---|---|---|---|
| Newest 50 fills; 10,000 | 20; 91 | 18; 136 | 32; 126 | 20; 110 |
| Newest 50 offers with `status=all`; 10,000 | 18; 60 | 18; 96 | 35; 69 | 16; 69 |
| 1 closed offer by id; 10,000 | 18; 117 | 20; 184 | 25; 154 | 8; 149 |

The worst gap was the whole fill stream: 31 s in 756 pages, too slow to catch up at scale 1. Each group of slots could contribute
only twice its share of a page, so the one busy member ended every page early. Without that quota it takes 6.6 s in 101 pages.
