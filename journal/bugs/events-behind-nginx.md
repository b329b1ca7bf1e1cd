# nginx delayed an event by 87 s

**Cause.** With only `proxy_pass`, nginx sends a response when its buffer is full, and an idle feed writes a few bytes per second.

**Fix.** The listener adds `X-Accel-Buffering: no` to every `text/event-stream` response, so a later route cannot omit it. Padding each event would also work for other proxies, but costs
4 KiB per event.

**Test.** `event_stream_disables_the_buffering_of_nginx` checks the header.
Through nginx 1.22.1, af3ef0f delivered no byte within 5 s, and the fix delivered the first after 9 ms.
