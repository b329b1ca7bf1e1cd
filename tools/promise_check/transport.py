"""HTTP connections to the gateways. A connection failure is a result to record, not an exception."""

import http.client
import json
import random
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from urllib.parse import quote, urlsplit

from .record import Exchange, Json, Record, Request

NETWORK_ERRORS = (OSError, http.client.HTTPException)
# Longer than the gateway's request timeout, so that its UNKNOWN responses are recorded.
RESPONSE_TIMEOUT_S = 6.0


@dataclass
class Target:
    endpoints: list[str]
    token: str
    tls_context: ssl.SSLContext | None = None
    # Returns a new trader token for a subject. Without it, no revocation is checked.
    create_token: Callable[[str], str] | None = None
    # Whether the run may halt the market and set a quota, which affects every other client too.
    may_halt: bool = False

    def open_connection(self, endpoint: str, timeout_s: float) -> http.client.HTTPConnection:
        url = urlsplit(endpoint)
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=self.tls_context)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        )
        connection.connect()
        return connection

    def get_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}


class RecordingClient:
    """A single thread's client. Each attempt goes to a random gateway."""

    def __init__(self, target: Target, record: Record, seed: int) -> None:
        self.target = target
        self.record = record
        self.random = random.Random(seed)
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def close_connections(self) -> None:
        while self.connections:
            self.connections.popitem()[1].close()

    def send_request(self, request: Request, timeout_s: float | None = None, endpoint: str = "") -> Exchange:
        # Most attempts time out early, so that one paused gateway does not block every thread.
        timeout_s = timeout_s or self.random.choice([1.0] * 7 + [RESPONSE_TIMEOUT_S])
        endpoint = endpoint or self.random.choice(self.target.endpoints)
        body = None if request.body is None else json.dumps(request.body).encode()
        sent_at = time.monotonic()
        connection = self.connections.pop(endpoint, None)
        try:
            if connection is None or connection.sock is None:
                connection = self.target.open_connection(endpoint, 1.0)
            connection.sock.settimeout(timeout_s)
            connection.request(request.method, request.path, body, self.target.get_headers())
            response = connection.getresponse()
            http_status, result = response.status, json.loads(response.read())
            self.connections[endpoint] = connection
        except NETWORK_ERRORS as error:
            if connection is not None:
                connection.close()
            http_status, result = 0, {"message": repr(error)}
        exchange = Exchange(request, endpoint, sent_at, time.monotonic(), http_status, result)
        self.record.exchanges.append(exchange)
        return exchange

    def retry_until_final(self, request: Request, deadline: float) -> Exchange:
        while not (exchange := self.send_request(request)).is_final and time.monotonic() < deadline:
            time.sleep(self.random.uniform(0.01, 0.1))
        return exchange

    def read_all_pages(self, request: Request, deadline: float) -> Exchange:
        """Records a complete listing as one exchange whose response is `{"pages": [...]}`."""
        sent_at = time.monotonic()
        pages: list[Json] = []
        while not pages or pages[-1]["next_page_token"]:
            suffix = f"&page_token={quote(pages[-1]['next_page_token'])}" if pages else ""
            # A later page may find the first one's revision expired, as in a new log generation.
            arguments = {"revision": int(pages[0]["revision"])} if pages and "revision" in pages[0] else {}
            exchange = self.retry_until_final(Request("page", request.path + suffix, arguments), deadline)
            if exchange.http_status != 200:
                return exchange
            pages.append(exchange.response)
        listing = Exchange(request, "", sent_at, time.monotonic(), 200, {"pages": pages})
        self.record.exchanges.append(listing)
        return listing
