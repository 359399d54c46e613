"""ask.py CALL NAME KEY [SPACE] makes one call about a job or a label, and prints its result."""

import os
import sys

from oncesig import Client, Job

call, name, key, space = [*sys.argv[1:], None][:4]
client = Client(os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"], job_space=space, timeout=0.5)
match call:
    case "findKey":
        print(client.find_key(name))
    case "createKeys":
        print(client.create_keys([name]))
    case _:
        print(getattr(client, call)(Job(name, key, b"pay 5")))
