# Downloads in pages that outlast their revision

## Problem

`GET /v1/snapshot` delivered about 50,000 offers/s on a busy cluster with the default page size, and a revision lasts 60 s. So a download of 6 million offers failed with
`REVISION_EXPIRED`, and so did that of any client that processes its pages slowly. [A faster serializer](compact-feed.md#the-download-as-json) had not been enough, because each page waited for
the steps of one shard.

## Options

| Option | Verdict |
|---|---|
| Pin the revision at the replicas, as a backup does | Every replica keeps every later version, about [4 GB an hour](long-backups.md) at scale 1. Any solver could then exhaust the memory of the clearing path. |
| Continue at a newer revision | It breaks the promise that all pages have one revision, and the feed cannot turn an offer back. |
| Read one page ahead | It is faster, but a slow client still fails. |
| Copy the compact chunks to the gateway's memory | 60 MB at scale 1, but 600 MB for each download at scale 10. |
| **Copy them to a temporary file** | The shards do the work of one `StreamSnapshot`, and keep nothing longer. |

The copy starts with the second page, so that a look at the first one costs nothing. It is only a cache: a page that it lacks comes from the shards, with the same tokens. So no request
waits for it, and a failed copy changes nothing until the revision expires. A page from the copy still asks the leader for revocations, and
`gateway_that_missed_a_revocation_serves_nothing_of_the_book` fails without that.

The first version copied only the slots after the second page, and stopped when a client had its last page. That failed
[a slower download of the same revision](check-of-frames-and-wants.md#a-shared-copy-served-only-the-download-that-started-it), so a copy is now always whole.

## Result

These are single runs with a Python client that does not parse the JSON, on three local machines.

| Offers/s | Pages of 1,000 | Pages of 10,000 |
|---|---|---|
| Beside scale 0.2, on a host with a load average of 60: before; after | 47,000; 50,000 | 126,000; 244,000 |
| Beside scale 1, on 32 quiet cores: after | 207,000 | 399,000 |
| An idle cluster on the busy host: after | 304,000 | 899,000 |

On the busy host, a page of 1,000 gained nothing, probably because a round trip to the leader took as long as the page. The cleared p99 beside scale 1 was 9.3 ms, against about 5 without a download.

## Not done

- A download that changes its gateway after the revision has expired fails, as does a `StreamSnapshot` that its client reads for longer than the retention.
- No book above 6 million offers was copied. The copy must itself finish within the retention.
