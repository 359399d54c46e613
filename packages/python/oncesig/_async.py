import asyncio
import functools
from collections.abc import AsyncIterator, Callable, Coroutine, Sequence
from typing import Any, ParamSpec, Self, TypeVar

from ._client import Cancellation, Client, FreezeState, Job, Key, Target, _gathered, _Plan, _take, _Taken
from ._errors import OncesigError
from ._gateways import start
from ._keys import Curve
from ._limits import Span
from ._listing import ListedJob, Wanted

T = TypeVar("T")
P = ParamSpec("P")
Coming = Coroutine[Any, Any, T]

# Each call that goes by itself has a thread.
_MOST_THREADS = 256


def _copying(method: Callable[P, Coming[T]]) -> Callable[P, Coming[T]]:
    """Marks a method that copies its input at once, which no `async def` can. Its errors still come when awaited."""

    async def fail(error: Exception) -> T:
        raise error

    @functools.wraps(method)
    def call(*args: P.args, **kwargs: P.kwargs) -> Coming[T]:
        try:
            return method(*args, **kwargs)
        except Exception as error:  # noqa: BLE001 - the coroutine raises it
            return fail(error)

    return call


class AsyncClient:
    """A Client for one asyncio loop. A call copies its input when it is made, and its time runs once it is awaited.

    After a call is cancelled it sends nothing more, but what it has sent may take effect. That cancels no job.
    """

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
        self._freeze_threads = asyncio.Semaphore(_MOST_THREADS)
        self._verifying = asyncio.Lock()

    def close(self) -> None:
        self._client.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    @_copying
    def sign(self, job: Job) -> Coming[bytes]:
        return self._sign(_take(job, self._curve))

    @_copying
    def lookup(self, job: Job) -> Coming[bytes]:
        return self._run(self._client._lookup(job))

    @_copying
    def cancel(self, job: Job) -> Coming[Cancellation]:
        return self._run(self._client._cancel(job))

    def list_jobs(self, **wanted: Wanted) -> AsyncIterator[ListedJob]:
        return self._each_page(self._client._job_pages(wanted))

    @_copying
    def sign_batch(self, jobs: Sequence[Job]) -> Coming[list[bytes | OncesigError]]:
        return self._run(self._client._sign_batch(jobs))

    @_copying
    def create_keys(self, labels: list[str], *, group: str | None = None) -> Coming[list[Key]]:
        return self._run(self._client._create_keys(labels, group))

    def list_keys(self, *, group: str | None = None) -> AsyncIterator[Key]:
        return self._each_page(self._client._key_pages(group))

    async def find_key(self, label: str, *, group: str | None = None) -> Key:
        return await self._run(lambda span: self._client._find_key(span, label, group))

    async def derived_key(self, key: str, path: str) -> str:
        return await self._run(lambda span: self._client._derived_key(span, key, path))

    @_copying
    def freeze(self, targets: Sequence[Target], *, group: str | None = None, reason: str | None = None) -> Coming[None]:
        return self._run(self._client._freeze(targets, group, reason), self._freeze_threads)

    @_copying
    def thaw(self, targets: Sequence[Target], *, group: str | None = None) -> Coming[None]:
        return self._run(self._client._thaw(targets, group), self._freeze_threads)

    @_copying
    def frozen(self, targets: Sequence[Target], *, group: str | None = None) -> Coming[list[FreezeState]]:
        return self._run(self._client._frozen(targets, group), self._freeze_threads)

    async def _sign(self, job: _Taken) -> bytes:
        span = self._client._span()
        with self._client._gatherer().call(job) as together:
            answer = await asyncio.wrap_future(together) if together else None
            if answer and self._curve == "secp256k1":
                # Verifying takes milliseconds, and a batch's calls all wake at once. So the loop turns between them.
                async with self._verifying:
                    await asyncio.sleep(0)
            if signature := _gathered(answer, job):
                return signature
            return await self._run(self._client._sign_alone(job), span=span)

    async def _each_page(self, pages: _Plan[list[T] | None]) -> AsyncIterator[T]:
        while (page := await self._run(pages)) is not None:
            for item in page:
                yield item

    # A frozen gateway must not take up the loop's own executor, which also looks up names.
    async def _run(self, plan: _Plan[T], threads: asyncio.Semaphore | None = None, span: Span | None = None) -> T:
        threads, span = threads or self._threads, span or self._client._span()
        try:
            async with asyncio.timeout(span.left()):
                await threads.acquire()
        except TimeoutError:
            span.gone.set_result(None)
            return plan(span)  # which then sends nothing, and gives Retry at once
        try:
            return await asyncio.wrap_future(start(plan, span))
        finally:
            span.gone.set_result(None)
            threads.release()
