# A book that answered throughout an outage

**Found by** the clients tester (a model). With two of three machines killed, a Python book's queries never raised.

**Cause.** The remaining gateway accepts a feed at a position that it holds, sends the first, empty frame, and reports only at its next heartbeat
that it does not receive the log. The client returned that frame to its caller, which restarted the request timeout every second. A client that
reaches only a partitioned gateway behaves alike, and then keeps offers that the rest of the cluster has cancelled.

**Fix.** The client does not deliver the empty first frame of a stream that replaces another, so the timeout continues. Refusing the stream at the
gateway was the alternative. It would miss a gateway that hangs or restarts after each first frame, and one that is merely behind would serve no feed.

**Cost.** After an outage of an idle cluster, a book answers again with the next heartbeat, up to a second later. `watch` and `solve --until-idle`
now fail in such an outage, as they do when no gateway runs.

**Test:** `book_fails_throughout_an_outage_although_a_gateway_accepts_its_feed`.
