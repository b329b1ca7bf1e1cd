# Wrong fields in `watch --json`

**Found by** the clients tester (a model). A post had an empty `client_reference`, and a fill had `"wants": []`, so a mirror erased both.

**Cause.** The command did not ask the feed for references, and used the generated serializer, which prints every list.

**Fix.** It asks for them, and uses the serializer of the server-sent events. A program that read `wants` from a fill no longer finds the key.

**Test:** `watch_prints_the_events_of_the_change_feed`.
