"""Makes every call of the installed package, and prints the signatures of a key and of its child."""

import asyncio
import base64
import os
from dataclasses import replace
from datetime import UTC, datetime

from pytest import raises

import oncesig

urls, token = os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"]
client = oncesig.Client(urls, token)
key, other = client.create_keys(["a+b é", "other"])
assert client.find_key("a+b é") == key
raises(oncesig.UnknownKey, client.find_key, "nobody's")
raises(oncesig.Invalid, client.find_key, None)
assert {key, other} <= set(client.list_keys())

job = oncesig.Job("payout/é 1", key.id, b"pay 5")
signature = client.sign(job)
assert client.lookup(job) == signature
assert client.cancel(job) == oncesig.Cancellation("signed", signature)
raises(oncesig.Invalid, client.sign, replace(job, job=None))
raises(oncesig.Denied, oncesig.Client(urls, "wrong").sign, job)
raises(oncesig.WrongJobSpace, oncesig.Client(urls, token, job_space="other").sign, job)

unsent = replace(job, job="unsent by Python")
raises(oncesig.NotFound, client.lookup, unsent)
assert client.cancel(unsent) == oncesig.Cancellation("never_signed")
raises(oncesig.Cancelled, client.sign, unsent)

child = oncesig.Job("child", key.id, b"", "Zoe\u0308+1")
large = [oncesig.Job(f"large {i}", key.id, bytes(65532 + i)) for i in range(6)]
of_child, *rest = client.sign_batch([child, replace(job, key=other.id), *large])
assert oncesig.verify(client.derived_key(key.id, child.path), b"", of_child)
assert [type(result) for result in rest] == [oncesig.IdConflict, *[bytes] * 5, oncesig.Invalid]

(listed,) = client.list_jobs(key=key.id, path=child.path, since=datetime.fromtimestamp(0, UTC))
assert (listed.job, listed.outcome, listed.signature) == ("child", "signed", of_child)
client.sign_batch([oncesig.Job(f"paged {i}", other.id, job.message) for i in range(501)])
assert len({one.job for one in client.list_jobs(key=other.id)}) == 501
assert not list(client.list_jobs(until="2020-01-31"))
for wanted in [{"key": None}, {"key": key.id, "path": None}, {"since": "today"}, {"kye": key.id}]:
    raises(oncesig.Invalid, list, client.list_jobs(**wanted))


async def with_asyncio():
    async with oncesig.AsyncClient(urls, token) as signer:
        assert await signer.create_keys(["other"]) == [await signer.find_key("other")] == [other]
        assert [found.id async for found in signer.list_keys()] == [found.id for found in client.list_keys()]
        assert [found async for found in signer.list_jobs(key=key.id, path=child.path)] == [listed]
        assert await signer.derived_key(key.id, "a") == client.derived_key(key.id, "a")
        assert await signer.sign_batch([job]) == [await signer.lookup(job)] == [(await signer.cancel(job)).signature]
        crowd = [job] * 6 + [child, replace(job, key=other.id), unsent, replace(job, job="\ud83d"), large[5], job]
        results = await asyncio.gather(*map(signer.sign, crowd), return_exceptions=True)
        wanted = [signature] * 6 + [of_child, "id_conflict", "cancelled", "invalid", "invalid", signature]
        assert [getattr(result, "code", result) for result in results] == wanted

        [suspect] = client.create_keys(["suspect of Python"])
        reason = 'case "17" <é> %0A; \\n'
        targets = [oncesig.Target(suspect.id), oncesig.Target(suspect.id, "a"), oncesig.Target(key.id, "a")]
        await signer.freeze(targets[:1], reason=reason)
        raises(oncesig.Invalid, client.freeze, targets, reason="two\nlines")
        own, inherited = oncesig.FreezeState(True, False, reason), oncesig.FreezeState(True, True, reason)
        thawed = oncesig.FreezeState(False, False, None)
        assert await signer.frozen(targets) == [own, inherited, thawed]
        assert client.find_key(suspect.label).frozen
        raises(oncesig.Denied, client.sign, replace(job, job=suspect.label, key=suspect.id))
        await signer.thaw(targets)
        assert client.frozen(targets) == [thawed] * 3


asyncio.run(with_asyncio())
print(key.id, base64.b64encode(signature).decode(), base64.b64encode(of_child).decode())
