# Clients treat one denial as final, and large batches outlast their timeout

**Found by** the clients' tester (a model). All three are fixed: the first [at the gateway](fast-gateway-clock.md) instead of as drafted, the second by a new download
(`book_and_finder_continue_after_a_denied_token_is_replaced`), and the third [in `write_batch`](batch-timeout-in-an-outage.md).

| Symptom | Cause | Drafted fix |
|---|---|---|
| With one gateway's clock ahead by more than the token's lifetime, every download and some reads and writes fail. | One gateway's `UNAUTHENTICATED` is final. | Probe the other gateways first. |
| A book or a loop finder keeps failing after its token file is replaced. | `follow_book_for_goods` ends at that error. | Download again when the token changes. |
| In an outage, 40,000 writes with a timeout of 5 s return after 25 s. | The timeout starts only when a write is among the 8,192 pending ones. | Refuse the rest once a timeout passes without any verdict. |
