"""race.py KEY FROM TO cancels two of those jobs in fifty, signs the rest, and prints each one's number and end."""

import base64
import os
import sys

from oncesig import Client, Job, OncesigError, Retry

key, start, stop = sys.argv[1:]
client = Client(os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"])
for first in range(int(start), int(stop), 50):
    jobs = [Job(str(n), key, b"pay %d" % n) for n in range(first, first + 50)]
    for job in jobs[:2]:
        cancel = client.cancel(job)
        print(job.job, base64.b64encode(cancel.signature).decode() if cancel.signature else cancel.outcome, flush=True)
    for job, end in zip(jobs[2:], client.sign_batch(jobs[2:]), strict=True):
        if isinstance(end, Retry):
            raise end
        print(job.job, end.code if isinstance(end, OncesigError) else base64.b64encode(end).decode(), flush=True)
