import base64
import contextlib
import copy
import functools
import json
import math
import os
import re
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, wait
from dataclasses import dataclass, replace
from typing import Literal, Self, TypeVar
from urllib.parse import urlencode

from nacl.exceptions import CryptoError

from ._errors import BadReply, IdConflict, Invalid, OncesigError, Retry, UnknownKey, WrongJobSpace, failure
from ._gateways import Gateways, Try, in_turns, start
from ._gather import Company, Gatherer
from ._keys import Curve, check_curve_name, derive, derive_key, key_bytes, normalize, path_text, verify
from ._limits import Span
from ._listing import ListedJob, Wanted, jobs_in, listing_query
from ._reply import Reply

T = TypeVar("T")
_Fields = dict[str, object]
# A call that has copied its input, and has yet to begin. A listing's gives one page each time, and then None.
_Plan = Callable[[Span], T]
# These report whether the job at some place in a batch has its final answer, and take one.
_Ended = Callable[[int], bool]
_End = Callable[[int, Reply | OncesigError], None]

# The API's limits, with room for the rest of a body.
_BATCH_JOBS = 1024
_BATCH_BYTES = 500_000
_KEYS_IN_CALL = 1000
_TARGETS_IN_CALL = 500
# A cell that is still copying may doubt every key.
_MOST_HALVES = 200
# A gateway waits so many seconds for slow parties' word on freezes, and on new keys.
_FREEZE_TIME, _CREATE_TIME = 9, 60
# Every party sends the gateway the whole of a page of keys. So pages grow only while they are quick, and shrink after a
# try that is slow to fail.
_LEAST_PAGE, _FIRST_PAGE = 25, 250
_QUICK_PAGE, _SLOW_PAGE = 0.5, 2.0


@dataclass(frozen=True)
class Job:
    """One thing to sign, once."""

    job: str
    """Your name for it. The same name always gives the same signature."""
    key: str
    """The key's ID, in hex."""
    message: bytes
    path: str | None = None
    """Signs with the key's child at this path."""
    approval: bytes | None = None
    """What the Approver gave for this job, if the policies name one. Only signing needs it."""
    traceparent: str | None = None
    """Your W3C trace context, which a gateway logs if the call is slow. A batch carries the first that it has."""


@dataclass(frozen=True)
class _Taken(Job):
    """A copy of a job as it was at its call."""

    curve: Curve = "ed25519"


@dataclass(frozen=True)
class Cancellation:
    """How a cancelled job ended. "withdrawn" means that no signature was or will be given, though one may exist."""

    outcome: Literal["signed", "never_signed", "withdrawn"]
    signature: bytes | None = None


@dataclass(frozen=True)
class Key:
    id: str
    """The Ed25519 public key, in hex."""
    label: str
    group: str
    disabled: bool
    frozen: bool = False
    """An owner has stopped it signing. Only find_key and list_keys set this."""


@dataclass(frozen=True)
class Target:
    """A stored key, by its ID, with all its children or, with a path, one child."""

    key: str
    path: str | None = None


@dataclass(frozen=True)
class FreezeState:
    frozen: bool
    inherited: bool
    """It is a path that is frozen only because its key is."""
    reason: str | None


class Client:
    """Signs jobs through a cluster's gateways, and verifies every signature that it returns.

    Threads and forked processes may share one. `urls` is the gateways, as a list or with commas between. They must
    share one job store. Without `job_space`, no job is sent until every gateway has answered, and with the same one.
    A call goes on trying for `timeout` seconds, and waits at least `hedge_after` for one gateway before it asks the
    next too. `curve` is that of the cluster's keys.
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
        check_curve_name(curve)
        verify("00" * 32, b"", bytes(64), curve)  # so that a missing library shows before anything is signed
        self._curve = curve
        self._gateways = Gateways(urls.split(",") if isinstance(urls, str) else urls, token, timeout, hedge_after)
        if job_space is not None and not job_space:
            raise failure("invalid", "job_space is empty; give that of GET /v1/coordinator", "job_space")
        self._space = job_space
        self._gatherers: dict[int, Gatherer[_Taken, Reply]] = {}

    def close(self) -> None:
        self._gateways.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def sign(self, job: Job) -> bytes:
        """Returns the job's signature, and makes it if there is none yet."""
        job, span = _take(job, self._curve), self._span()
        with self._gatherer().call(job) as together:
            return _gathered(together.result() if together else None, job) or self._sign_alone(job)(span)

    def lookup(self, job: Job) -> bytes:
        """Returns the job's signature, or raises NotFound, or an error that is `unfinished`. It never signs."""
        return self._lookup(job)(self._span())

    def cancel(self, job: Job) -> Cancellation:
        """Closes the job to new signatures, and says how it ended."""
        return self._cancel(job)(self._span())

    def list_jobs(self, **wanted: Wanted) -> Iterator[ListedJob]:
        """Yields the jobs that have ended, oldest first. It has each that had ended when it began.

        `key` takes the jobs of the key with that ID, or with `path` those of that one child. `since` and `until` bound
        when they ended, with a time zone. A filter that is None is refused: every customer's jobs would pass for one's.
        """
        yield from self._each_page(self._job_pages(wanted))

    def sign_batch(self, jobs: Sequence[Job]) -> list[bytes | OncesigError]:
        """Signs any number of jobs. It returns each one's signature or error, in order."""
        return self._sign_batch(jobs)(self._span())

    def create_keys(self, labels: list[str], *, group: str | None = None) -> list[Key]:
        """Returns a key for each label, and makes those that do not exist. If that lacks a party, it fails at once."""
        return self._create_keys(labels, group)(self._span())

    def list_keys(self, *, group: str | None = None) -> Iterator[Key]:
        """Yields the keys of a group, or all that the token may use."""
        yield from self._each_page(self._key_pages(group))

    def find_key(self, label: str, *, group: str | None = None) -> Key:
        """Returns the key with a label, or raises UnknownKey."""
        return self._find_key(self._span(), label, group)

    def derived_key(self, key: str, path: str) -> str:
        """Is derive_key, but also asks the parties: an unknown parent is UnknownKey, and a disabled child Denied."""
        return self._derived_key(self._span(), key, path)

    def freeze(self, targets: Sequence[Target], *, group: str | None = None, reason: str | None = None) -> None:
        """Stops targets signing, for every client. The policies must name this one as an owner of their group.

        The parties keep the reason, of up to 128 bytes, and every client of the group may read it. After an error some
        targets may be frozen, so call it again.
        """
        self._freeze(targets, group, reason)(self._span())

    def thaw(self, targets: Sequence[Target], *, group: str | None = None) -> None:
        """Ends the freezes that the targets have now. One that is frozen again meanwhile stays so, with IdConflict."""
        self._thaw(targets, group)(self._span())

    def frozen(self, targets: Sequence[Target], *, group: str | None = None) -> list[FreezeState]:
        """Says whether a freeze stops each target, and why."""
        return self._frozen(targets, group)(self._span())

    def _span(self) -> Span:
        return Span(self._gateways.timeout)

    def _each_page(self, pages: _Plan[list[T] | None]) -> Iterator[T]:
        while (page := pages(self._span())) is not None:
            yield from page

    def _find_key(self, span: Span, label: str, group: str | None) -> Key:
        # A label that is None must be refused, and not left out: that would list every key.
        reply = self._get(span, "/v1/keys", label=label or "", group=group)
        keys = _keys_in(reply, group, self._curve)
        if not keys and reply.text("unknown_label") in ("", str(label)):
            raise failure("unknown_key", f"no key has the label {label!r}", "label")
        return _labelled(keys, [label])[0]

    def _derived_key(self, span: Span, key: str, path: str) -> str:
        child = derive_key(key, path, self._curve)
        reply = self._get(span, f"/v1/keys/{key_bytes(key).hex()}", path=path)
        _check_curve(reply, self._curve)
        if child != reply.text("id"):
            raise failure("bad_reply", "the gateway derived another key")
        if reply.flag("disabled"):
            raise failure("denied", "this key is disabled, so hand its address to nobody")
        return child

    def _freeze(self, targets: Sequence[Target], group: str | None, reason: str | None) -> _Plan[None]:
        batches = _target_batches(_named(targets))
        # Every try has the same new marks, so that no late one outlasts a thaw.
        marked: dict[Target, _Fields] = {}

        def send(span: Span, some: list[Target]) -> None:
            if some[0] not in marked:
                # Zeros for a next mark let an old epoch answer while its successor is down.
                states = self._states(span, some, group, next_mark="A" * 16)
                marked.update({t: _fields(t, next_mark=state.text("next_mark")) for t, state in states.items()})
            try:
                self._freezes(span, "/v1/freeze", "marks", [marked[t] for t in some], group, reason)
            except IdConflict:
                del marked[some[0]]
                raise failure("retry", "other calls kept freezing or thawing these keys") from None

        return lambda span: _each_batch(span, batches, send)

    def _thaw(self, targets: Sequence[Target], group: str | None) -> _Plan[None]:
        batches = _target_batches(_named(targets))

        def thaw(span: Span) -> None:
            states = self._all_states(span, batches, group)

            def send(span: Span, some: list[Target]) -> None:
                self._freezes(span, "/v1/thaw", "marks", [_fields(t, mark=states[t].text("mark")) for t in some], group)

            _each_batch(span, batches, send)

        return thaw

    def _frozen(self, targets: Sequence[Target], group: str | None) -> _Plan[list[FreezeState]]:
        named = _named(targets)

        def ask(span: Span) -> list[FreezeState]:
            states = map(self._all_states(span, _target_batches(named), group).__getitem__, named)
            return [FreezeState(s.flag("frozen"), s.flag("inherited"), s.text("reason") or None) for s in states]

        return ask

    def _all_states(self, span: Span, batches: list[list[Target]], group: str | None) -> dict[Target, Reply]:
        states: dict[Target, Reply] = {}
        _each_batch(span, batches, lambda span, some: states.update(self._states(span, some, group)))
        return states

    def _states(self, span: Span, some: list[Target], group: str | None, **mark: str) -> dict[Target, Reply]:
        reply = self._freezes(span, "/v1/frozen", "states", [_fields(some[0], **mark), *map(_fields, some[1:])], group)
        return dict(zip(some, reply.parts("states"), strict=True))

    def _freezes(
        self, span: Span, path: str, answers: str, keys: list[_Fields], group: str | None, reason: object = None
    ) -> Reply:
        def read(reply: Reply) -> Reply:
            if len(reply.items(answers)) != len(keys):
                raise failure("bad_reply", f"{len(keys)} keys got {len(reply.items(answers))} {answers}")
            return reply

        what = Try(_given(keys=keys, group=group, reason=reason), read)
        return self._gateways.call(span, path, lambda: what, slow=_FREEZE_TIME)

    def _gatherer(self) -> Gatherer[_Taken, Reply]:
        """A forked process has its own, since no thread would send what its parent had gathered."""
        pid = os.getpid()
        return self._gatherers.get(pid) or self._gatherers.setdefault(pid, Gatherer(self._sign_together))

    def _sign_alone(self, job: Job) -> _Plan[bytes]:
        return self._ask("/v1/sign", job, _signature_in)

    def _lookup(self, job: Job) -> _Plan[bytes]:
        return self._ask("/v1/lookup", job, _signature_in)

    def _cancel(self, job: Job) -> _Plan[Cancellation]:
        return self._ask("/v1/cancel", job, _cancellation_in)

    def _sign_batch(self, jobs: Sequence[Job]) -> _Plan[list[bytes | OncesigError]]:
        return functools.partial(self._sign_taken, _take_each(jobs, self._curve))

    def _sign_taken(self, jobs: list[_Taken | Invalid], span: Span) -> list[bytes | OncesigError]:
        results: dict[int, bytes | OncesigError] = {i: job for i, job in enumerate(jobs) if isinstance(job, Invalid)}
        sound = {i: job for i, job in enumerate(jobs) if isinstance(job, _Taken)}

        def end(i: int, outcome: Reply | OncesigError) -> None:
            try:
                results[i] = _signature_in(outcome, sound[i]) if isinstance(outcome, Reply) else outcome
            except OncesigError as error:
                results[i] = error
            span.renew()

        try:
            space = self._job_space(span)
        except OncesigError as error:
            return [results.get(i, error) for i in range(len(jobs))]
        batches = list(_batches(sound, space))
        span.allow(len(batches), charge=_BATCH_JOBS)
        failed = in_turns(span, batches, lambda batch: self._sign_all(span, batch, space, results.__contains__, end))
        for at, why in failed.items():
            results.update({i: why for i in batches[at] if i not in results})
        return [results[i] for i in range(len(jobs))]

    def _sign_all(self, span: Span, batch: dict[int, _Taken], space: str, ended: _Ended, end: _End) -> None:
        try:
            self._gateways.call(span, "/v1/sign/batch", functools.partial(_unanswered, batch, space, ended, end))
        except (Invalid, BadReply) as error:
            # A job that is too large for any call is alone in its batch, and must cost the later ones nothing.
            for i in batch:
                if not ended(i):
                    end(i, error)

    def _sign_together(self, company: Company[_Taken, Reply]) -> None:
        def end(i: int, outcome: Reply | OncesigError) -> None:
            # What is malformed may be another caller's job, so each then gets the answer to a call of its own.
            company.end(i, None if isinstance(outcome, Invalid | BadReply) else outcome)

        def send(batch: dict[int, _Taken]) -> None:
            own = copy.copy(span)
            own.gone = Future()
            company.watch(batch, own.gone)
            try:
                self._sign_all(own, batch, space, company.ended, end)
            except OncesigError as error:
                for i in batch:
                    company.end(i, copy.copy(error))

        span = self._span()
        space = self._job_space(span)
        first, *rest = _batches(dict(enumerate(company.items)), space)
        others = [start(send, batch) for batch in rest]
        send(first)
        wait(others)

    def _job_pages(self, wanted: dict[str, Wanted]) -> _Plan[list[ListedJob] | None]:
        query, cursor = listing_query(wanted), None

        def turn(span: Span) -> list[ListedJob] | None:
            nonlocal cursor
            if cursor == "":
                return None
            asked = _query(**query, cursor=cursor, job_space=self._job_space(span))
            what = Try(None, lambda page: (jobs_in(page, query), page.text("next")), query=asked)
            jobs, cursor = self._gateways.call(span, "/v1/jobs", lambda: what, page=True)
            return jobs

        return turn

    def _key_pages(self, group: str | None) -> _Plan[list[Key] | None]:
        cursor: str | None = None
        limit, sent = _FIRST_PAGE, math.inf

        def prepare() -> Try[Reply]:
            nonlocal limit, sent
            if time.monotonic() - sent > _SLOW_PAGE:
                limit = max(limit // 4, _LEAST_PAGE)
            sent = time.monotonic()
            return Try(None, lambda reply: reply, query=_query(limit=limit, group=group, cursor=cursor))

        def turn(span: Span) -> list[Key] | None:
            nonlocal cursor, limit, sent
            if cursor == "":
                return None
            sent = math.inf
            page = self._gateways.call(span, "/v1/keys", prepare, page=True)
            if time.monotonic() - sent < _QUICK_PAGE:
                limit = min(2 * limit, _KEYS_IN_CALL)
            cursor = page.text("next")
            return _keys_in(page, group, self._curve)

        return turn

    def _create_keys(self, labels: list[str], group: str | None) -> _Plan[list[Key]]:
        batches = _split(labels, _KEYS_IN_CALL)

        def create(span: Span) -> list[Key]:
            span.allow(len(batches), _CREATE_TIME, _KEYS_IN_CALL)
            return [key for some in batches for key in self._create(span, some, group)]

        return create

    def _create(self, span: Span, labels: list[str], group: str | None) -> list[Key]:
        body = _given(labels=labels, group=group)
        what = Try(body, lambda reply: _labelled(_keys_in(reply, group, self._curve), labels))
        return self._gateways.call(span, "/v1/keys", lambda: what, slow=_CREATE_TIME)

    def _get(self, span: Span, url: str, **query: object) -> Reply:
        return self._gateways.call(span, url + _query(**query), lambda: Try(None, lambda reply: reply))

    def _ask(self, path: str, given: Job, read: Callable[[Reply, _Taken], T]) -> _Plan[T]:
        job = _take(given, self._curve)

        def ask(span: Span) -> T:
            body = _encode(job if path == "/v1/sign" else replace(job, approval=None), self._job_space(span))
            what = Try(body, lambda reply: read(reply, job), job.job, traceparent=job.traceparent)
            return self._gateways.call(span, path, lambda: what)

        return ask

    def _job_space(self, span: Span) -> str:
        """Every job carries this, so that a gateway with another store refuses it."""
        if self._space is not None:
            return self._space
        # A gateway that is silent may be the only one with the right store, so each must answer.
        what = Try(None, lambda reply: reply.text("job_space"))
        try:
            spaces: set[str] = set(self._gateways.call_each(span, "/v1/coordinator", lambda: what))
        except Retry as error:
            advice = "set job_space, or no job is sent until every gateway has answered"
            raise failure("retry", f"{advice} ({error})") from None
        if len(spaces) > 1:
            raise failure("wrong_job_space", "the gateways do not all have the same job store and namespace", "urls")
        self._space = self._space or spaces.pop() or None
        # No gateway takes "none", and its refusal will say whether the token or the store is missing.
        return self._space or "none"


def _query(**fields: object) -> str:
    for field, text in fields.items():
        if re.search("[\ud800-\udfff]", str(text)):
            raise failure("invalid", f"the {field} has half of a surrogate pair", field)
    return "?" + urlencode(_given(**fields))


def _given(**fields: object) -> dict[str, object]:
    return {name: value for name, value in fields.items() if value is not None}


def _named(targets: Sequence[Target]) -> list[Target]:
    """Returns targets as gateways name them. It checks all before any is sent."""
    named = [Target(key_bytes(t.key).hex(), None if t.path is None else path_text(t.path).decode()) for t in targets]
    if not named:
        raise failure("invalid", "no key was given", "keys")
    return named


def _target_batches(named: list[Target]) -> list[list[Target]]:
    """A gateway refuses a call that repeats a target."""
    return _split(list(dict.fromkeys(named)), _TARGETS_IN_CALL)


def _split(items: list[T], size: int) -> list[list[T]]:
    return [items[at : at + size] for at in range(0, len(items), size)]


def _fields(target: Target, **mark: str) -> _Fields:
    return _given(key=target.key, path=target.path, **mark)


def _apart(some: list[Target], error: OncesigError) -> list[list[Target]]:
    """Gives the targets that a refusal is not for, and then the rest, or nothing if it does not say which keys are lacking."""
    lacked = int(found[1], 16) if (found := re.search("; it lacks those at the bits of 0x([0-9a-f]+)", error.message)) else 0
    parts = [[target for i, target in enumerate(some) if lacked >> i & 1 == bit] for bit in (0, 1)]
    return parts if all(parts) else []


def _each_batch(span: Span, batches: list[list[Target]], send: Callable[[Span, list[Target]], None]) -> None:
    """Raises the first error once every batch has had its turn. A freeze or a thaw asks twice about each."""
    span.allow(2 * len(batches), _FREEZE_TIME)
    batches, unknown, most = batches[:], list[OncesigError](), len(batches) + _MOST_HALVES

    def send_or_halve(some: list[Target]) -> None:
        if mixed := any(target.key != some[0].key for target in some):
            span.sweep = 1 if span.sweep is None else span.sweep  # so that a doubtful key leaves time for the others
        try:
            send(span, some)
            return
        except UnknownKey as error:
            named = error if mixed else failure(error.code, f"{error.message}: {some[0].key}", error.field)
            unknown.insert(len(unknown) if mixed else 0, named)
            parts = _apart(some, error)
        except Retry as error:
            parts = _apart(some, error)
            if not mixed or "does not have key" not in error.message or (not parts and len(batches) >= most):
                raise
        if mixed:
            batches.extend(parts or _split(some, (len(some) + 1) // 2))

    errors = in_turns(span, batches, send_or_halve)
    for error in [*unknown, *errors.values()]:
        raise error


def _take(job: Job, curve: Curve) -> _Taken:
    """Returns a copy that the caller cannot change. A job whose signature could not be checked is not sent."""
    if not isinstance(job.job, str):
        raise failure("invalid", "a job's name must be a string", "job")
    if not isinstance(job.path, str | None):
        raise failure("invalid", "a path must be a string", "path")
    approval = None if job.approval is None else bytes(memoryview(job.approval))
    message = bytes(memoryview(job.message))
    return _Taken(job.job, key_bytes(job.key).hex(), message, job.path, approval, job.traceparent, curve)


def _take_each(jobs: Sequence[Job], curve: Curve) -> list[_Taken | Invalid]:
    taken: list[_Taken | Invalid] = []
    for job in jobs:
        try:
            taken.append(_take(job, curve))
        except Invalid as error:
            taken.append(error)
    return taken


def _encode(job: _Taken, space: str) -> dict[str, object]:
    approval = base64.b64encode(job.approval).decode() if job.approval else None
    message = job.message.hex()
    return _given(job=job.job, key=job.key, path=job.path, message_hex=message, approval=approval, job_space=space)


def _batches(jobs: dict[int, _Taken], space: str) -> Iterator[dict[int, _Taken]]:
    batch: dict[int, _Taken] = {}
    total = 0
    for i, job in jobs.items():
        size = len(json.dumps(_encode(job, space)))
        if len(batch) == _BATCH_JOBS or (batch and total + size > _BATCH_BYTES):
            yield batch
            batch = {}
            total = 0
        batch[i] = job
        total += size
    if batch:
        yield batch


def _unanswered(batch: dict[int, _Taken], space: str, ended: _Ended, end: _End) -> Try[None]:
    """Makes a try for the jobs that have no final answer. Reading it raises if some still have none."""
    sent = [i for i in batch if not ended(i)]

    def record(reply: Reply) -> None:
        answers = reply.parts("results")
        if len(answers) != len(sent):
            raise failure("bad_reply", f"{len(sent)} jobs got {len(answers)} results")
        retry = None
        for i, answer in zip(sent, answers, strict=True):
            if ended(i):
                continue
            try:
                result = answer.part("refusal").refusal(batch[i].job) or answer
            except OncesigError as error:
                result = error
            if isinstance(result, Retry | WrongJobSpace):
                retry = result
            else:
                end(i, result)
        if retry:
            raise retry

    traceparent = next(filter(None, (batch[i].traceparent for i in sent)), None)
    return Try({"requests": [_encode(batch[i], space) for i in sent]}, record, traceparent=traceparent)


def _check_subject(reply: Reply, job: _Taken) -> None:
    if (reply.text("job"), reply.text("key")) != (job.job, job.key):
        raise failure("bad_reply", f"the reply is not about job {job.job!r} and its key")


def _signature_in(reply: Reply, job: _Taken) -> bytes:
    _check_subject(reply, job)
    # With the wrong curve, the key or the path may have no child.
    with contextlib.suppress(ValueError, CryptoError, Invalid):
        signature = base64.b64decode(reply.text("signature"))
        signer = job.key if job.path is None else derive(job.key, job.path, job.curve)
        if verify(signer, job.message, signature, job.curve):
            return signature
    why = f"the signature of job {job.job!r} does not verify on {job.curve}"
    raise failure("bad_reply", f"{why}; if the cluster's keys are on another curve, set `curve`")


def _gathered(answer: Reply | None, job: _Taken) -> bytes | None:
    """Each caller verifies its own, since a thread that did it for all would give up the GIL at each."""
    with contextlib.suppress(BadReply):
        return _signature_in(answer, job) if answer else None
    return None


def _cancellation_in(reply: Reply, job: _Taken) -> Cancellation:
    _check_subject(reply, job)
    match reply.text("outcome"):
        case "signed":
            return Cancellation("signed", _signature_in(reply, job))
        case "never_signed":
            return Cancellation("never_signed")
        case "withdrawn":
            return Cancellation("withdrawn")
        case _:
            raise failure("bad_reply", f"a cancel had the outcome {reply.text('outcome')!r}")


def _check_curve(key: Reply, curve: Curve) -> None:
    """A key of the other curve would be taken for an address that nobody can spend from."""
    if (theirs := key.text("curve") or "ed25519") != curve:
        raise failure("invalid", f"the cluster's keys are on {theirs}, and this client is set for {curve}", "curve")


def _keys_in(reply: Reply, group: str | None, curve: Curve) -> list[Key]:
    for key in reply.parts("keys"):
        _check_curve(key, curve)
    keys = [
        Key(key.text("id"), key.text("label"), key.text("group"), key.flag("disabled"), key.flag("frozen"))
        for key in reply.parts("keys")
    ]
    if group is not None and not all(_same_name(key.group, group) for key in keys):
        raise failure("bad_reply", "the reply has another group's keys")
    return keys


def _labelled(keys: list[Key], labels: list[str]) -> list[Key]:
    if len(keys) != len(labels) or not all(map(_same_name, (key.label for key in keys), labels)):
        raise failure("bad_reply", "the reply has other labels' keys")
    return keys


def _same_name(stored: str, given: str) -> bool:
    return stored == normalize(given if isinstance(given, str) else str(given))
