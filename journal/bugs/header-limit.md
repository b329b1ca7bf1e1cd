# Headers above the limit were accepted

**Found by** a tester (a model), whose request with 135,000 bytes of headers got 200 instead of 431.

**Cause.** The limit was hyper's `max_buf_size`. hyper compares it with the buffer only after an incomplete parse, so it accepts a longer head if one read completes it. That buffer also
holds the URL, so a long URL reduced the room for headers.

**Fix.** The gateway adds up the header lines of each request itself. hyper's limit now only bounds the memory, and has room for the longest URL.

**Cost.** A connection can buffer 65 KiB more.

**Test.** `accepts_128_kib_of_headers_with_any_url_and_refuses_one_more_byte`. The same file now tests the limits on incomplete requests, unread results and streams on real processes. Those three held.
