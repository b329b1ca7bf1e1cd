# Clients treat one denial as final, and large batches outlast their timeout

**Found by** the clients' tester (a model). None of these is fixed or has a test. The fixes below were drafted, but not tested or merged.

| Symptom | Cause | Drafted fix |
|---|---|---|
| With one gateway's clock ahead by more than the token's lifetime, every download and some reads and writes fail. | One gateway's `UNAUTHENTICATED` is final. | Probe the other gateways first. |
| A book or a loop finder keeps failing after its token file is replaced. | `follow_book_for_goods` ends at that error. | Download again when the token changes. |
| In an outage, 40,000 writes with a timeout of 5 s return after 25 s. | The timeout starts only when a write is among the 8,192 pending ones. | Refuse the rest once a timeout passes without any verdict. |
