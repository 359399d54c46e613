"""What bounds the tries: each call's time, and each client's budget for repeats. Times are in seconds."""

import re
import threading
import time
from concurrent.futures import Future
from typing import Any

# The repeats under way may have so many bytes: a full batch, and some single jobs. More could keep any from arriving.
REPEAT_ROOM = 600_000
# These are as in internal/caller/tuning.go.
EARNING, TRICKLE, REFUND, MIN_SAVINGS, SHED_FOR = 0.1, 5, 1.5, 32, 0.3


class Span:
    """One call's time, from when it is made. No try begins once that is over, or its caller has gone."""

    def __init__(self, timeout: float) -> None:
        self.gone: Future[Any] = Future()
        self.sweep: int | None = None
        """While several batches take turns, how many turns each has had."""
        self._began = self._renewed = time.monotonic()
        self._timeout, self._steps, self._charge, self._owed = timeout, 1, 0, 0.0

    def allow(self, steps: int, least: float = 0, charge: int = 0) -> None:
        """Sets the call's size. It has the timeout for each step, but never for long without getting further.

        Each step may count as `charge` requests against a rate limit, which the next must wait out.
        """
        self._timeout, self._steps, self._charge = max(self._timeout, least), steps, charge if steps > 1 else 0

    def refused(self, message: str) -> None:
        """Takes a gateway's `retry`."""
        if limit := re.match("this client is over its limit of ([1-9][0-9]*)", message):
            self._owed = max(self._owed, self._charge / int(limit[1]))
        if self.sweep == 0:
            self.renew()

    def renew(self) -> None:
        """Notes that the call has got further."""
        self._renewed = time.monotonic()

    def left(self) -> float:
        step = self._timeout + self._owed
        deadline = min(self._renewed + step, self._began + self._steps * step)
        return 0 if self.gone.done() else max(deadline - time.monotonic(), 0)


class Purse:
    """Pays for the tries after a call's first, so that they add little to an overload.

    One payment is for a round of all the gateways. If each try cost one, a gateway that is down would use them up.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._saved: float = MIN_SAVINGS
        self._at = time.monotonic()
        self._calls = self._bytes = 0
        self._shed_at: dict[int, float] = {}

    def begin(self, gateways: int) -> None:
        with self._lock:
            self._calls += 1
            self._earn(EARNING / gateways)

    def end(self, size: int) -> None:
        """Ends a call, whose repeats still hold so many bytes."""
        with self._lock:
            self._calls -= 1
            self._bytes -= size

    def pay(self, size: int, ignored: int, round_number: int | None) -> bool:
        """Takes room for a repeat, and pays for any round that it begins. Half the savings are for first rounds."""
        with self._lock:
            self._earn(0)
            fits = size == 0 or self._bytes == ignored or self._bytes - ignored + size <= REPEAT_ROOM
            if not fits or (round_number is not None and self._saved < (1 + MIN_SAVINGS / 2 if round_number else 1)):
                return False
            self._saved, self._bytes = self._saved - (round_number is not None), self._bytes + size
            return True

    def free(self, size: int) -> None:
        with self._lock:
            self._bytes -= size

    def refund(self, gateway: int, first: int, refused_at: float) -> None:
        """Is for a call that a gateway has answered, and whose first gateway may have said `retry`.

        While one refuses first tries that are then served, repeats only take their place, and nothing is earned.
        """
        with self._lock:
            self._shed_at[first] = max(self._shed_at.get(first, refused_at), refused_at)
            if time.monotonic() - self._shed_at.get(gateway, -SHED_FOR) >= SHED_FOR:
                self._earn(REFUND)

    def _earn(self, tries: float) -> None:
        last, self._at = self._at, time.monotonic()
        self._saved = min(self._saved + tries + TRICKLE * (self._at - last), MIN_SAVINGS + self._calls)
