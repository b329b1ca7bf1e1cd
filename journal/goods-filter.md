# Following only some goods

A fleet that trades a few goods received, decoded and stored the whole book.

| Option | Judgement |
|---|---|
| Add `give_good` to every change in the log | It would allow an exact filter, but changes a stored format and adds bytes to every loop on the leader. Not built. |
| Each gateway maps every open offer to its good | It needs a snapshot at each start, and memory in proportion to the book. Not built. |
| Shards filter snapshot pages | Each distinct filter would scan the whole book on the storage machines. Not built. |
| Gateways filter the shared frames and pages (chosen) | Unfiltered streams still send shared bytes, and the shards do no more work. |

The cost is that a filtered feed keeps the fills, cancels and expiries of all offers. They have no terms, so they are a small part of the bytes, and a
replica ignores those of offers that it lacks. Each filtered stream decodes and encodes its frames by itself; we did not measure that. A filter has at
most 4,096 goods, so that it fits in a URL.
