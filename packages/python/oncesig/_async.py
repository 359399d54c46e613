import asyncio
import functools
from collections.abc import AsyncIterator, Callable, Sequence
from typing import Self, TypeVar

from ._client import Cancellation, Client, FreezeState, Job, Key, Target, _gathered, _take, _take_each
from ._errors import OncesigError
from ._gateways import start
from ._keys import Curve
from ._listing import ListedJob, Wanted

T = TypeVar("T")

# Each call that goes by itself has a thread.
_MOST_THREADS = 256


class AsyncClient:
    """A Client for one asyncio loop. Cancelling a call ends the wait, but does not cancel the job."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        job_space: str | None = None,
        curve: Curve = "ed25519",
        timeout: float = 30,
        hedge_after: float = 0.12,
    ) -> None:
        self._client = Client(urls, token, job_space=job_space, curve=curve, timeout=timeout, hedge_after=hedge_after)
        self._curve = curve
        self._threads = asyncio.Semaphore(_MOST_THREADS)

    def close(self) -> None:
        self._client.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def sign(self, job: Job) -> bytes:
        job = _take(job, self._curve)
        with self._client._gatherer().call(job) as together:
            if together and (signature := _gathered(await asyncio.wrap_future(together), job)):
                return signature
            return await self._run(functools.partial(self._client._sign_alone, job))

    async def lookup(self, job: Job) -> bytes:
        return await self._run(functools.partial(self._client.lookup, _take(job, self._curve)))

    async def cancel(self, job: Job) -> Cancellation:
        return await self._run(functools.partial(self._client.cancel, _take(job, self._curve)))

    async def list_jobs(self, **wanted: Wanted) -> AsyncIterator[ListedJob]:
        pages = self._client._job_pages(wanted)
        while (page := await self._run(lambda: next(pages, None))) is not None:
            for job in page:
                yield job

    async def sign_batch(self, jobs: Sequence[Job]) -> list[bytes | OncesigError]:
        return await self._run(functools.partial(self._client._sign_taken, _take_each(jobs, self._curve)))

    async def create_keys(self, labels: list[str], *, group: str | None = None) -> list[Key]:
        return await self._run(functools.partial(self._client.create_keys, labels[:], group=group))

    async def list_keys(self, *, group: str | None = None) -> AsyncIterator[Key]:
        pages = self._client._pages(group)
        while (page := await self._run(lambda: next(pages, None))) is not None:
            for key in page:
                yield key

    async def find_key(self, label: str, *, group: str | None = None) -> Key:
        return await self._run(lambda: self._client.find_key(label, group=group))

    async def derived_key(self, key: str, path: str) -> str:
        return await self._run(lambda: self._client.derived_key(key, path))

    async def freeze(self, targets: Sequence[Target], *, group: str | None = None, reason: str | None = None) -> None:
        await self._run(functools.partial(self._client.freeze, list(targets), group=group, reason=reason))

    async def thaw(self, targets: Sequence[Target], *, group: str | None = None) -> None:
        await self._run(functools.partial(self._client.thaw, list(targets), group=group))

    async def frozen(self, targets: Sequence[Target], *, group: str | None = None) -> list[FreezeState]:
        return await self._run(functools.partial(self._client.frozen, list(targets), group=group))

    # A frozen gateway must not take up the loop's own executor, which also looks up names.
    async def _run(self, call: Callable[[], T]) -> T:
        async with self._threads:
            return await asyncio.wrap_future(start(call))
