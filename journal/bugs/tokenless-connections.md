# Connections without a token outlived their limit

**Found by** a tester (a model), whose silent connection was closed after 70 s instead of 60 s.

**Cause.** A graceful shutdown began after 60 s and had another 10 s, which a client that sends nothing uses up. With TLS, the handshake came before those 60 s, and the socket then kept its share of
the connection limit for up to 60 s more, until the client closed it.

**Fix.** One deadline, 60 s after the connection was accepted, ends its whole task. The graceful shutdown begins one second before it.

**Cost.** A request without a token that is in progress at that time has 1 s to finish instead of 10 s.

**Test.** `closes_connections_without_a_token_after_60_s`
