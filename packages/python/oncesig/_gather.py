"""Lets calls that are made at about the same time share one request, which costs as much as ten jobs in it."""

import contextlib
import copy
import itertools
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, InvalidStateError
from typing import Generic, TypeVar

from ._errors import OncesigError
from ._gateways import start

Item = TypeVar("Item")
Result = TypeVar("Result")

# While fewer calls are under way, the next goes by itself at once.
FEW = 4
# Otherwise it waits up to so many seconds for company.
GATHER_TIME = 0.01


class Company(Generic[Item, Result]):
    """Calls that go together."""

    def __init__(self) -> None:
        self.items: list[Item] = []
        self._answers: list[Future[Result | None]] = []

    def watch(self, places: Iterable[int], gone: Future[None]) -> None:
        """Sets a future once nobody waits for these items."""
        left, ended = list(places), itertools.count(1)
        for i in left:
            self._answers[i].add_done_callback(lambda _: gone.set_result(None) if next(ended) == len(left) else None)

    def join(self, item: Item) -> Future[Result | None]:
        self.items.append(item)
        self._answers.append(Future())
        return self._answers[-1]

    def ended(self, i: int) -> bool:
        return self._answers[i].done()

    def end(self, i: int, outcome: Result | OncesigError | None) -> None:
        """Ends an item's wait, unless it has ended. With no outcome, its call is made by itself."""
        with contextlib.suppress(InvalidStateError):
            if isinstance(outcome, OncesigError):
                self._answers[i].set_exception(outcome)
            else:
                self._answers[i].set_result(outcome)


class Gatherer(Generic[Item, Result]):
    def __init__(self, send: Callable[[Company[Item, Result]], None]) -> None:
        """If `send` raises an OncesigError, that ends every call. Those that it leaves are made by themselves."""
        self._send = send
        self._lock = threading.Lock()
        self._next: Company[Item, Result] | None = None
        self._running = 0

    @contextlib.contextmanager
    def call(self, item: Item) -> Iterator[Future[Result | None] | None]:
        """Gives the call's result to come. If that is missing, or comes as None, make the call within the block."""
        answer = None
        with self._lock:
            if self._running >= FEW:
                if self._next is None:
                    company: Company[Item, Result] = Company()
                    start(self._gather, company)
                    self._next = company
                answer = self._next.join(item)
            self._running += 1
        try:
            yield answer
        finally:
            with self._lock:
                self._running -= 1
            if answer:
                answer.cancel()

    def _gather(self, company: Company[Item, Result]) -> None:
        time.sleep(GATHER_TIME)
        with self._lock:
            self._next = None
        failure = None
        try:
            if len(company.items) > 1:
                self._send(company)
        except OncesigError as error:
            failure = error
        finally:
            for i in range(len(company.items)):
                if not company.ended(i):
                    company.end(i, copy.copy(failure))
