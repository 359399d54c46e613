"""Keeps connections between calls. urllib3's own pool keeps them for ever, though a firewall may forget them."""

import collections
import contextlib
import ssl
import threading
import time
from collections.abc import Iterator

import urllib3
from urllib3.util.ssl_ import create_urllib3_context

# Seconds. Firewalls and NAT commonly allow a minute or more.
MAX_IDLE = 20.0
MOST_IDLE = 256


class Connections:
    """Each connection is in a PoolManager of its own, which opens it again if it has been closed."""

    def __init__(self) -> None:
        # For each gateway, with when each was last used, the oldest first.
        self._idle: dict[str, collections.deque[tuple[float, urllib3.PoolManager]]] = {}
        self._lock = threading.Lock()
        self._tls: ssl.SSLContext | None = None

    @contextlib.contextmanager
    def take(self, gateway: str, since: float) -> Iterator[urllib3.PoolManager]:
        """Lends the connection that served last, if that was since a time, or a new one. One that fails is not kept."""
        with self._lock:
            idle = self._idle.setdefault(gateway, collections.deque())
            while idle and (time.monotonic() - idle[0][0] > MAX_IDLE or len(idle) > MOST_IDLE):
                idle.popleft()[1].clear()
            line = idle.pop()[1] if idle and idle[-1][0] >= since else None
            # Reading the system's authorities takes 35 ms, so all connections share them.
            if self._tls is None and gateway.lower().startswith("https"):
                self._tls = create_urllib3_context()
                self._tls.load_default_certs()
        if line is None:
            # Left to itself, Debian's urllib3 adds its own file of authorities, for each connection.
            line = urllib3.PoolManager(retries=False, ssl_context=self._tls, ca_certs=None)
        yield line
        with self._lock:
            idle.append((time.monotonic(), line))

    def close(self) -> None:
        with self._lock:
            for idle in self._idle.values():
                while idle:
                    idle.pop()[1].clear()
