"""Sends each call to one gateway after another, as docs/use/request-ids.md says. Times are in seconds."""

import contextlib
import itertools
import json
import math
import os
import random
import re
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from dataclasses import dataclass, field
from typing import Any, Generic, ParamSpec, TypeVar

import urllib3

from ._connections import Connections
from ._errors import OncesigError, Retry, WrongJobSpace, failure
from ._limits import Purse, Span
from ._reply import Reply

T = TypeVar("T")
P = ParamSpec("P")

# A gateway answers within a second, if only with `retry`.
TRY_TIME = 2.0
# It has five seconds for a page of keys.
PAGE_TIME = 7.0
# A try has more time for its bytes, which may share a thin uplink with many others. A gateway reads for only so long.
BYTES_IN_SECOND = 4000
READ_TIME = 10.0
# A repeat that cannot be paid for waits so long.
ROOM_PAUSE = 0.1
# These may be one gateway's own fault, as when the policies do not list its client.
DOUBTFUL = ("denied", "invalid", "bad_reply")
# So often, one call begins at a gateway that is listed before the favourite, in case that serves again.
RETURN_EVERY = 5.0


@dataclass
class Try(Generic[T]):
    """What to send, and how to read the reply. If `read` raises Retry or WrongJobSpace, the call goes on."""

    body: object
    read: Callable[[Reply], T]
    job: str = ""
    """The one job that the call is about, which its refusal must name."""
    query: str = ""
    traceparent: str | None = None


@dataclass(frozen=True)
class _Sent(Generic[T]):
    gateway: int
    at: float
    what: Try[T]
    paid: bool
    repeated: int
    """The bytes that it was paid for."""


class _Unreachable(Exception):
    """A failure that is not a gateway's own word."""


@dataclass(frozen=True)
class _Miss(Generic[T]):
    """Why a gateway's last try gave no answer."""

    error: Exception
    what: Try[T]
    reply: Future[Reply]


@dataclass
class _Process:
    """What a forked process must not inherit. On its parent's connections, it would read other processes' replies."""

    connections: Connections = field(default_factory=Connections)
    purse: Purse = field(default_factory=Purse)


class Gateways:
    def __init__(self, urls: Sequence[str], token: str, timeout: float, hedge_after: float) -> None:
        self._urls = [url.strip().rstrip("/") for url in urls if url.strip()]
        if not self._urls or not all(re.fullmatch(r"(?i)https?://[^@\s]+", url) for url in self._urls):
            raise failure("invalid", "give each gateway's URL, such as https://gateway.example:7400", "urls")
        # Otherwise the HTTP library would refuse the header, and quote it in its error.
        if not re.fullmatch("[!-~]+", token.strip()):
            raise failure("invalid", "the token is empty, or is not one word of ASCII", "token")
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._processes: dict[int, _Process] = {}
        self.timeout = timeout
        self._hedge_after = hedge_after
        # Calls begin with the gateway that served last, so a frozen one delays only those that were sent to it.
        self._favourite = 0
        self._returns = itertools.count()
        self._return_at = 0.0
        # How long answers have lately taken, for each kind of call.
        self._usual: dict[str, float] = {}

    def close(self) -> None:
        self._process().connections.close()

    def _process(self) -> _Process:
        process = self._processes.get(os.getpid())
        if process is None:
            process = _Process()
            self._processes = {os.getpid(): process}
        return process

    def call_each(self, span: Span, path: str, prepare: Callable[[], Try[T]]) -> list[T]:
        """Returns every gateway's answer."""
        return [self._call_any([gateway], span, path, prepare) for gateway in range(len(self._urls))]

    def call(self, span: Span, path: str, prepare: Callable[[], Try[T]], slow: float = 0, page: bool = False) -> T:
        """Returns the first answer. Slow tries are left running meanwhile, since every call is safe to repeat.

        For a call that may take longer than a signature, `slow` is how long one try may last. Its repeats are few, and
        are not paid for, so a freeze waits behind no jobs.
        Every party sends a `page` of keys whole, so a second try at one gateway would only slow the first.
        """
        order = [(self._favourite + i) % len(self._urls) for i in range(len(self._urls))]
        if order[0] > 0 and not slow and time.monotonic() > self._return_at:
            self._return_at = time.monotonic() + RETURN_EVERY
            order = list(dict.fromkeys([next(self._returns) % order[0], *order]))
        return self._call_any(order, span, path, prepare, slow, page)

    def _call_any(
        self,
        order: list[int],
        span: Span,
        path: str,
        prepare: Callable[[], Try[T]],
        slow: float = 0,
        page: bool = False,
    ) -> T:
        kind = "page" if page else "query" if "?" in path else path
        began = time.monotonic()
        # However slow answers have been, every gateway gets its turn in time.
        usual = TRY_TIME if page else 1.5 * self._usual.get(kind, 0)
        pause = max(self._hedge_after, min(usual, self.timeout / len(order)))
        pause = TRY_TIME if slow else pause
        running: dict[Future[Reply], _Sent[T]] = {}
        misses: dict[int, _Miss[T]] = {}
        slow_at: set[int] = set()  # the gateways where a try is running, or took long to fail
        favourite, purse = self._favourite, self._process().purse
        tries, next_at, newest, size = 0, began, None, None
        absence: Retry | None = None
        cutoff, refused_at = math.inf, -math.inf
        rounds, paid_up_to = 0, 0  # that have been paid for, and the last try that they cover
        purse.begin(len(order))
        try:
            while span.left() and (now := time.monotonic()) < cutoff:
                if now >= next_at:
                    # A try has only what is still wanted when it is sent.
                    what, data = _made(prepare) if size is None else (None, None)
                    size = len(data or b"") if size is None else size
                    gateway, next_at, paid = order[tries % len(order)], now + ROOM_PAUSE, tries > 0 and not slow
                    busy = page and any(sent.gateway == gateway for sent in running.values())
                    # A call's own repeats never keep it from a gateway that may be quick.
                    own, due = 0 if gateway in slow_at else _repeated(running), rounds if tries > paid_up_to else None
                    if busy or (paid and not purse.pay(size, own, due)):
                        tries += gateway in slow_at
                    else:
                        if due is not None:
                            rounds, paid_up_to = rounds + 1, tries + len(order) - 1
                        # If a firewall has dropped the last try's connection, it has dropped the idle ones too.
                        since = began if gateway in slow_at else 0
                        slow_at.add(gateway)
                        tries, next_at = tries + 1, now + pause
                        # The longer a call has lasted, the thinner its share of the uplink may be.
                        within = slow or TRY_TIME + min(size / BYTES_IN_SECOND * (1 + now - began), READ_TIME)
                        within = PAGE_TIME if page else within
                        what, data = (what, data) if what else _made(prepare)
                        newest = start(self._send, gateway, path + what.query, data, what, within, since)
                        running[newest] = _Sent(gateway, now, what, paid, size * paid)
                        # Each round waits twice as long, or the tries would add to an overload.
                        if tries % len(order) == 0:
                            pause = max(pause, min(2 * pause, TRY_TIME))
                pause_left = min(min(next_at, cutoff) - time.monotonic(), span.left())
                done, _ = wait([span.gone, *running], max(pause_left, 0), FIRST_COMPLETED)
                if not done or span.gone.done():
                    continue
                ended = done.pop()
                sent, size = running.pop(ended), None
                purse.free(sent.repeated)
                if time.monotonic() - sent.at < TRY_TIME:
                    slow_at.discard(sent.gateway)
                try:
                    if sent.gateway != favourite:
                        _doubt_batch(path, ended.result())
                    result = self._take(kind, sent, ended.result())
                except (OncesigError, _Unreachable) as error:
                    if isinstance(error, OncesigError) and error.unfinished:
                        raise
                    passing = isinstance(error, Retry | WrongJobSpace | _Unreachable)
                    if not passing and (sent.gateway == favourite or not _doubtful(error)):
                        raise
                    misses[sent.gateway] = _Miss(error, sent.what, ended)
                    if sum(isinstance(miss.error, WrongJobSpace) for miss in misses.values()) == len(order):
                        raise
                    if isinstance(error, Retry):
                        refused_at = refused_at if sent.paid else time.monotonic()
                        span.refused(error.message)
                    # To leave a gateway that is gone adds nothing to the load.
                    if isinstance(error, _Unreachable) and not sent.paid and sent.gateway not in slow_at:
                        paid_up_to = max(paid_up_to, len(order) - 1)
                    # A party is down. Another gateway may yet reach it, but is not waited for long.
                    if isinstance(error, Retry) and error.absent:
                        absence, cutoff = error, min(cutoff, time.monotonic() + TRY_TIME)
                    if len(misses) == len(order) and (absence or span.sweep is not None or _refusal(misses)):
                        break
                    # A failure cuts the wait short, unless every gateway has now had its turn.
                    if ended is newest and tries % len(order):
                        next_at = now
                    continue
                span.renew()
                purse.refund(sent.gateway, order[0], refused_at)
                # The favourite's own answer is no news, and must not undo a later move.
                if len(order) > 1 and sent.gateway != favourite:
                    self._favourite, self._return_at = sent.gateway, time.monotonic() + RETURN_EVERY
                return result
        finally:
            purse.end(_repeated(running))
        if absence:
            raise absence
        if refusal := _refusal(misses):
            return refusal.what.read(refusal.reply.result())
        causes = [f"{self._urls[gateway]}: {miss.error}" for gateway, miss in misses.items()]
        raise failure("retry", "; ".join(["no gateway answered in time", *causes]))

    def _take(self, kind: str, sent: _Sent[T], reply: Reply) -> T:
        took = time.monotonic() - sent.at
        result = sent.what.read(reply)
        self._usual[kind] = 0.8 * self._usual.get(kind, 0) + 0.2 * took
        return result

    def _send(self, gateway: int, path: str, data: bytes | None, what: Try[Any], within: float, since: float) -> Reply:
        method, url = "GET" if data is None else "POST", self._urls[gateway]
        headers = self._headers
        # A gateway ignores one that is malformed, so it must not keep the call from being sent either.
        if what.traceparent and re.fullmatch("[!-~]{55,512}", str(what.traceparent)):
            headers = headers | {"traceparent": str(what.traceparent)}
        try:
            with self._process().connections.take(url, since) as line:
                response = line.request(method, url + path, body=data, headers=headers, timeout=within, redirect=False)
        except urllib3.exceptions.HTTPError as error:
            raise _Unreachable(f"{type(error).__name__}: {error}") from error
        whole = response.length_remaining is not None or response.chunked
        return _parse(response.status, response.data, whole, url + path, what.job)


def start(send: Callable[P, T], *args: P.args, **kwargs: P.kwargs) -> Future[T]:
    """Runs a function in a thread of its own."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(send(*args, **kwargs))
        except Exception as error:  # noqa: BLE001 - the caller's thread raises it
            future.set_exception(error)

    # An executor's threads would keep the program from ending while a frozen gateway holds a try.
    threading.Thread(target=run, daemon=True).start()
    return future


def in_turns(span: Span, batches: list[T], send: Callable[[T], None]) -> dict[int, OncesigError]:
    """Sends every batch, and any that `send` adds, before it repeats one that got Retry. It returns errors by place."""
    errors: dict[int, OncesigError] = {}
    ended: set[int] = set()
    for sweep in itertools.count():
        for i, batch in enumerate(batches):
            if i in ended:
                continue
            span.sweep = sweep if len(batches) - len(ended) > 1 else None
            try:
                send(batch)
                errors.pop(i, None)
            except Retry as error:
                errors.setdefault(i, error)  # since the last try may have had no time to learn the cause
                continue
            except OncesigError as error:
                errors[i] = error
            ended.add(i)
        if len(ended) < len(batches):
            wait([span.gone], min(random.uniform(0.5, 1) * ROOM_PAUSE * 2 ** min(sweep, 4), span.left()))
        if len(ended) == len(batches) or not span.left():
            break
    return errors


def _made(prepare: Callable[[], Try[T]]) -> tuple[Try[T], bytes | None]:
    what = prepare()
    return what, None if what.body is None else json.dumps(what.body).encode()


def _repeated(running: dict[Future[Reply], _Sent[T]]) -> int:
    return sum(sent.repeated for sent in running.values())


def _doubtful(error: Exception) -> bool:
    return isinstance(error, OncesigError) and error.code in DOUBTFUL


def _refusal(misses: dict[int, _Miss[T]]) -> _Miss[T] | None:
    """Returns a doubtful refusal, unless a gateway that says `retry` may yet serve."""
    if any(isinstance(miss.error, Retry) for miss in misses.values()):
        return None
    return next((miss for miss in misses.values() if _doubtful(miss.error)), None)


def _doubt_batch(path: str, reply: Reply) -> None:
    """If a batch has a doubtful refusal and no signature, raises the refusal that stands for it."""
    refusals = [result.part("refusal") for result in reply.parts("results")] if path == "/v1/sign/batch" else []
    messages = {refusal.text("code"): refusal.text("message") for refusal in refusals}
    if "" not in messages and any(code in messages for code in DOUBTFUL):
        code = next(code for code in ("retry", "wrong_job_space", *DOUBTFUL) if code in messages)
        raise failure(code, messages[code])


def _parse(status: int, data: bytes, whole: bool, url: str, job: str) -> Reply:
    refusal = None
    # If it is not from a gateway, only the status says anything.
    with contextlib.suppress(ValueError, OncesigError):
        reply = Reply(json.loads(data))
        if status == 200:
            return reply
        refusal = reply.refusal(job)
    if refusal:
        raise refusal
    if not whole:
        raise _Unreachable("the reply may have been cut short")
    if status >= 500 or status in (408, 429):
        raise _Unreachable(f"HTTP status {status}")
    raise failure("bad_reply", f"{url} gave HTTP status {status}, and no reply of oncesig's")
