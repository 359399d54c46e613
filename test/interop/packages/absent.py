"""With a party down, prints the parties that a new key lacks, and the signature of a new derived key."""

import os

from pytest import raises

import oncesig

urls, token, space = (os.environ[f"ONCESIG_{name}"] for name in ("URL", "TOKEN", "JOB_SPACE"))
client = oncesig.Client(urls, token, job_space=space)
error = raises(oncesig.Retry, client.create_keys, ["newcomer"]).value
assert "derived key" in error.message
parent = client.find_key("other")
job = oncesig.Job("newcomer's first", parent.id, b"pay 5", "newcomer")
signature = client.sign(job)
assert oncesig.verify(oncesig.derive_key(parent.id, "newcomer", "ed25519"), job.message, signature)
print(*error.absent, signature.hex())
