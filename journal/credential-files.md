# Credentials that change while a client runs

The documented key rotation stopped every running client with `UnknownIssuer`, `backup --follow` included, and a service died
when its token expired although the file held a new one. Clients read both files once, at the start.

| Option | Verdict |
|---|---|
| Watch the files | Notifications miss network file systems, and secret managers that swap a symbolic link of a parent directory |
| Read them on a timer | An operator who replaces a token and revokes the old one at once falls into the interval |
| Read them after a failure | Every call site needs a retry, and each rotation first fails a request |
| Read them at each use | Chosen |

A use is rare or already expensive. The token is sent once for each call or stream, and writes share a stream. The authorities
are needed once for each TLS handshake. Both reads sit below the connection pool, in the gRPC interceptor and in the certificate
verifier, so a channel that reconnects by itself needs no rebuilding. The verifier delegates every check to the library's own.

A file that is missing, empty or malformed keeps its previous value, because `cp` truncates before it writes. The gateway ends
the streams of an expired or revoked token. So a client reopens such a stream, and only a refusal at the opening is final.
