"""Makes single calls at a steady rate through the Python package: rate.py threads|asyncio RATE [BYTES].

Set ONCESIG_URL and ONCESIG_TOKEN.
"""

import asyncio
import contextlib
import math
import os
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import oncesig

SECONDS, THREADS = 10, 256
way, rate, size = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]) if sys.argv[3:] else 250
settings = os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"]
client = oncesig.Client(*settings, timeout=5)
keys = client.create_keys([f"rate-{i}" for i in range(1000)])
times = [math.inf] * (rate * SECONDS)


def job() -> oncesig.Job:
    return oncesig.Job(str(uuid.uuid4()), keys[int(len(keys) ** random.random()) - 1].id, os.urandom(size))


def with_threads() -> None:
    def work(first: int) -> None:
        for i in range(first, len(times), THREADS):
            time.sleep(max(start + i / rate - time.monotonic(), 0))
            with contextlib.suppress(oncesig.Retry):
                client.sign(job())
                times[i] = time.monotonic() - start - i / rate

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(work, range(THREADS)))


async def with_asyncio() -> None:
    async def call(i: int) -> None:
        with contextlib.suppress(oncesig.Retry):
            await signer.sign(job())
            times[i] = time.monotonic() - start - i / rate

    async with oncesig.AsyncClient(*settings, timeout=5) as signer, asyncio.TaskGroup() as calls:
        for i in range(len(times)):
            if (early := start + i / rate - time.monotonic()) > 0:
                await asyncio.sleep(early)
            calls.create_task(call(i))


client.sign(job())
start, cpu = time.monotonic(), time.process_time()
if way == "asyncio":
    asyncio.run(with_asyncio())
else:
    with_threads()
times.sort()
in_time = 100 * sum(took <= 0.25 for took in times) / len(times)
print(
    f"python {way} {rate}/s: {in_time:.2f}% in 250 ms; p50 {1000 * times[len(times) // 2]:.1f} ms, "
    f"p99 {1000 * times[len(times) * 99 // 100]:.1f} ms; {1e6 * (time.process_time() - cpu) / len(times):.0f} us of CPU a call"
)
