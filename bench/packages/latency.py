"""Times new jobs through the Python package. Set ONCESIG_URL and ONCESIG_TOKEN."""

import os
import time
import uuid

from oncesig import Client, Job, OncesigError

client = Client(os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"])
[key] = client.create_keys(["latency"])


def jobs(count: int, size: int, path: str | None) -> list[Job]:
    return [Job(str(uuid.uuid4()), key.id, os.urandom(size), path) for _ in range(count)]


for size, path in [(32, None), (1024, None), (65536, None), (32, "child")]:
    times = []
    for job in jobs(300, size, path):
        start = time.perf_counter()
        client.sign(job)
        times.append(1000 * (time.perf_counter() - start))
    times.sort()
    batch = jobs(200 if size > 1024 else 5000, size, path)
    start = time.perf_counter()
    for result in client.sign_batch(batch):
        if isinstance(result, OncesigError):
            raise result
    rate = len(batch) / (time.perf_counter() - start)
    print(f"{size} bytes {path or ''}: p50 {times[150]:.1f} ms, p99 {times[297]:.1f} ms; {rate:.0f} a second in a batch")
