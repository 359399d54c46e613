"""ask.py [async] reads a question of question_test.go, prints its outcomes, and lives on until its input ends."""

import asyncio
import json
import re
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from oncesig import Approver, AsyncClient, Client, Job, OncesigError, Target, derive_key

q = json.loads(input())
items, awaited = q["items"], "async" in sys.argv
jobs = [Job(item["name"], item["key"], bytearray(item["message"].encode()), item.get("path")) for item in items]
patience = q.get("cancel", 0) / 1e9


def outcome(result: object) -> str:
    match result:
        case OncesigError():
            return str(result)
        case TimeoutError():
            return "given up"
        case Exception():
            return f"foreign error {result!r}"
        case bytes():
            return f"ok {result.hex()}"
        case str():
            return f"ok {result}"
    return f"ok {getattr(result, 'frozen', '')}".lower()


def inputs() -> list[Any]:
    """Returns the argument of each call that is to be made at once."""
    match q["call"]:
        case "sign" | "lookup" | "cancel":
            return jobs
        case "signBatch":
            return [jobs[:]]
        case "findKey":
            return [jobs[0].job]
        case "createKeys":
            return [[job.job for job in jobs]]
    return [[Target(job.key, job.path) for job in jobs]]


def method(kind: type[Client | AsyncClient]) -> Any:
    settings = {"job_space": q.get("space"), "curve": q.get("curve", "ed25519"), "timeout": q["timeout"] / 1e9}
    return getattr(kind(q["urls"], q["token"], **settings), re.sub("([A-Z])", r"_\1", q["call"]).lower())


def give_up(*_: object) -> None:
    raise TimeoutError


def ask_in_threads() -> list[object]:
    call, (first, *others) = method(Client), inputs()
    signal.signal(signal.SIGALRM, give_up)
    signal.setitimer(signal.ITIMER_REAL, patience)
    if not others:
        return [call(first)]
    with ThreadPoolExecutor(len(jobs)) as pool:
        return [done.exception() or done.result() for done in [pool.submit(call, job) for job in jobs]]


async def ask_in_tasks() -> list[object]:
    call, given = method(AsyncClient), inputs()
    calls = [asyncio.wait_for(call(one), patience or None) for one in given]
    # Whatever a call was given is spoilt as soon as it has been made.
    for one in [*given, *(job.message for job in jobs)]:
        if isinstance(one, list | bytearray):
            one.clear()
    return await asyncio.gather(*calls, return_exceptions=True)


def ask() -> list[object]:
    match q["call"]:
        case "derive":
            return [derive_key(jobs[0].key, items[0]["path"], q.get("curve"))]
        case "approve":
            secret = Path(q["secret"]).read_text()
            return [Approver(secret=secret, manifest=q["verified"], client=q["client"]).approve(jobs[0])]
    results = asyncio.run(ask_in_tasks()) if awaited else ask_in_threads()
    return results[0] if isinstance(results[0], list) else results


try:
    results = ask()
except Exception as error:  # noqa: BLE001 - it is the outcome
    results = [error]
print(json.dumps(list(map(outcome, results))), flush=True)
sys.stdin.read()
