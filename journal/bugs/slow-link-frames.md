# A feed frame that never arrived over a slow link

**Found by** a tester (a model), as a lead. Over 2 Mbit/s, a feed with large offers subscribed again every 3 s and delivered nothing.

**Cause.** The timeout ran until the whole frame had arrived, and each new subscription started with the same frame.

**Fix.** The client counts the bytes that the feed's socket receives, and restarts the timeout while an incomplete frame grows. The layers above the socket cannot tell, because
an HTTP/2 frame has up to 1 MiB. Smaller frames would cost every subscriber, and only move the limit.

**Cost.** One atomic addition for each read of a socket.

**Test:** `feed_delivers_a_frame_whose_transfer_outlasts_the_silence_timeout`.
