"""Sends each call to one gateway after another, as docs/request-ids.md says. Times are in seconds."""

import contextlib
import itertools
import json
import os
import re
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass
from typing import Generic, TypeVar

import urllib3

from ._errors import OncesigError, Retry, WrongJobSpace, failure
from ._reply import Reply

T = TypeVar("T")

# A gateway answers within a second, if only with `retry`.
TRY_TIME = 2.0
# So often, one call begins at a gateway that is listed before the favourite, in case that serves again.
RETURN_EVERY = 5.0


@dataclass
class Try(Generic[T]):
    """What to send, and how to read the reply. If `read` raises Retry or WrongJobSpace, the call goes on."""

    body: object
    read: Callable[[Reply], T]
    job: str = ""
    """The one job that the call is about, which its refusal must name."""


@dataclass(frozen=True)
class _Sent(Generic[T]):
    gateway: int
    at: float
    what: Try[T]


class Gateways:
    def __init__(self, urls: Sequence[str], token: str, timeout: float, hedge_after: float) -> None:
        self._urls = [url.strip().rstrip("/") for url in urls if url.strip()]
        if not self._urls or not all(re.fullmatch(r"(?i)https?://[^@\s]+", url) for url in self._urls):
            raise failure("invalid", "give each gateway's URL, such as https://gateway.example:7400", "urls")
        # Otherwise the HTTP library would refuse the header, and quote it in its error.
        if not re.fullmatch("[!-~]+", token.strip()):
            raise failure("invalid", "the token is empty, or is not one word of ASCII", "token")
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._pools: dict[int, urllib3.PoolManager] = {}
        self._timeout = timeout
        self._hedge_after = hedge_after
        # Calls begin with the gateway that answered last, so a frozen one delays only those that were sent to it.
        self._favourite = 0
        self._returns = itertools.count()
        self._return_at = 0.0
        # How long answers have lately taken, for each kind of call.
        self._usual: dict[str, float] = {}

    def close(self) -> None:
        self._pool().clear()

    def _pool(self) -> urllib3.PoolManager:
        """Returns this process's connections. On those that it inherited, it would read other processes' replies."""
        pool = self._pools.get(os.getpid())
        if pool is None:
            # Left to itself, Debian's urllib3 ignores SSL_CERT_FILE and SSL_CERT_DIR.
            trusted = ssl.get_default_verify_paths()
            pool = urllib3.PoolManager(
                num_pools=len(self._urls),
                headers=self._headers,
                maxsize=256,
                retries=False,
                ca_certs=trusted.cafile,
                ca_cert_dir=trusted.capath,
            )
            self._pools = {os.getpid(): pool}
        return pool

    def call_each(self, path: str, prepare: Callable[[], Try[T]]) -> list[T]:
        """Returns every gateway's answer."""
        deadline = time.monotonic() + self._timeout
        return [self._call_any([gateway], deadline, path, prepare, 0) for gateway in range(len(self._urls))]

    def call(self, path: str, prepare: Callable[[], Try[T]], slow: float = 0) -> T:
        """Returns the first answer. Slow tries are left running meanwhile, since every call is safe to repeat.

        For a call that may take longer than a signature, `slow` is how long one try may last.
        """
        order = [(self._favourite + i) % len(self._urls) for i in range(len(self._urls))]
        if order[0] > 0 and not slow and time.monotonic() > self._return_at:
            self._return_at = time.monotonic() + RETURN_EVERY
            order = list(dict.fromkeys([next(self._returns) % order[0], *order]))
        return self._call_any(order, time.monotonic() + max(self._timeout, slow), path, prepare, slow)

    def _call_any(self, order: list[int], deadline: float, path: str, prepare: Callable[[], Try[T]], slow: float) -> T:
        kind = "query" if "?" in path else path
        pause = TRY_TIME if slow else max(self._hedge_after, 1.5 * self._usual.get(kind, 0))
        running: dict[Future[Reply], _Sent[T]] = {}
        causes: dict[int, str] = {}
        foreign: set[int] = set()
        favourite = self._favourite
        for gateway in itertools.cycle(order):
            now = time.monotonic()
            if now >= deadline:
                break
            what = prepare()
            newest = self._start(self._urls[gateway] + path, what, slow or TRY_TIME)
            running[newest] = _Sent(gateway, now, what)
            last_of_round = gateway == order[-1]
            # A failure cuts the wait short, unless every gateway has now had its turn.
            while last_of_round or newest in running:
                ended = _first_to_end(list(running), min(now + pause, deadline))
                if ended is None:
                    break
                sent = running.pop(ended)
                try:
                    result = self._take(kind, sent, ended.result())
                except (Retry, WrongJobSpace) as error:
                    if isinstance(error, WrongJobSpace):
                        foreign.add(sent.gateway)
                    if len(foreign) == len(order):
                        raise
                    causes[sent.gateway] = f"{self._urls[sent.gateway]}: {error}"
                    continue
                # The favourite's own answer is no news, and must not undo a later move.
                if len(order) > 1 and sent.gateway != favourite:
                    self._favourite, self._return_at = sent.gateway, time.monotonic() + RETURN_EVERY
                return result
            # Each round waits twice as long, or the tries would add to an overload.
            if last_of_round:
                pause = max(pause, min(2 * pause, TRY_TIME))
        raise failure("retry", "; ".join(["no gateway answered in time", *causes.values()]))

    def _take(self, kind: str, sent: _Sent[T], reply: Reply) -> T:
        took = time.monotonic() - sent.at
        result = sent.what.read(reply)
        self._usual[kind] = 0.8 * self._usual.get(kind, 0) + 0.2 * took
        return result

    def _start(self, url: str, what: Try[T], within: float) -> Future[Reply]:
        future: Future[Reply] = Future()

        def run() -> None:
            try:
                future.set_result(self._send(url, what, within))
            except Exception as error:  # noqa: BLE001 - the caller's thread raises it
                future.set_exception(error)

        # An executor's threads would keep the program from ending while a frozen gateway holds a try.
        threading.Thread(target=run, daemon=True).start()
        return future

    def _send(self, url: str, what: Try[T], within: float) -> Reply:
        method = "GET" if what.body is None else "POST"
        data = None if what.body is None else json.dumps(what.body).encode()
        try:
            response = self._pool().request(method, url, body=data, timeout=within, redirect=False)
        except urllib3.exceptions.HTTPError as error:
            raise failure("retry", f"{type(error).__name__}: {error}") from error
        return _parse(response.status, response.data, url, what.job)


def _first_to_end(tries: list[Future[Reply]], until: float) -> Future[Reply] | None:
    left = max(until - time.monotonic(), 0)
    if not tries:
        time.sleep(left)
        return None
    done, _ = wait(tries, left, FIRST_COMPLETED)
    return next(iter(done), None)


def _parse(status: int, data: bytes, url: str, job: str) -> Reply:
    refusal = None
    # If it is not from a gateway, only the status says anything.
    with contextlib.suppress(ValueError, OncesigError):
        reply = Reply(json.loads(data))
        if status == 200:
            return reply
        refusal = reply.refusal(job)
    if refusal:
        raise refusal
    if status >= 500 or status in (408, 429):
        raise failure("retry", f"HTTP status {status}")
    raise failure("bad_reply", f"{url} gave HTTP status {status}, and no reply of oncesig's")
