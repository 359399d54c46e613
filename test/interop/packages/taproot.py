"""Prints a Bitcoin key's child and its signature at each path. taproot.mjs must print the same."""

import os
import sys

import pytest

from oncesig import Client, Invalid, Job, verify

urls, token = os.environ["ONCESIG_URL"], os.environ["ONCESIG_TOKEN"]
with pytest.raises(Invalid, match="keys are on secp256k1"):
    Client(urls, token, timeout=60).find_key("key-1")
client = Client(urls, token, timeout=60, curve="secp256k1")
key = client.find_key("key-1").id
for path in sys.argv[1:]:
    child = client.derived_key(key, path)
    signature = client.sign(Job(path, key, b"pay", path))
    assert not verify(child, b"steal", signature, "secp256k1")
    print(child, signature.hex())
