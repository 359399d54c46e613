"""Signs one job, and prints its signature.

Any number of workers may run the same job, and crash anywhere: all get one signature.

    ONCESIG_URL=... ONCESIG_TOKEN=... ONCESIG_JOB_SPACE=... python3 worker.py LABEL JOB MESSAGE
"""

import base64
import os
import sys

from oncesig import Client, Job

if len(sys.argv) != 4:
    sys.exit("usage: worker.py LABEL JOB MESSAGE")
label, job, message = sys.argv[1:]

with Client(os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"], job_space=os.getenv("ONCESIG_JOB_SPACE")) as client:
    key = client.find_key(label)
    signature = client.sign(Job(job, key.id, message.encode()))
print(base64.b64encode(signature).decode())
