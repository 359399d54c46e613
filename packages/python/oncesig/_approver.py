"""Follows docs/reference/api.md#the-bytes-of-an-approval."""

import hashlib
import hmac
import json
import re
import tomllib
from collections.abc import Callable

from nacl import bindings
from nacl.exceptions import CryptoError

from ._client import Job, _take
from ._errors import failure
from ._keys import path_text


def _sha256(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def _counted(part: bytes) -> bytes:
    return bytes([len(part)]) + part


def _hmac(key: bytes, *parts: bytes) -> bytes:
    return hmac.digest(key, b"".join(map(_counted, parts)), "sha256")


def _tagger(key: bytes) -> Callable[[bytes], bytes]:
    from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

    cipher = Cipher(algorithms.AES(key), modes.CBC(bytes(16)))
    return lambda digest: cipher.encryptor().update(digest)[16:]


class Approver:
    """The second client, whose word the operators' policies may demand for each job. It can sign nothing.

    It needs the extra `oncesig[approver]`, and no connection. Threads may share one. `secret` is the text of its own
    secret, from `oncesig client init`. `manifest` is what `oncesig manifest verify --json` prints for a manifest that
    you trust. `client` is the `id` in the card of the client whose jobs are approved.
    """

    def __init__(self, *, secret: str, manifest: str, client: str) -> None:
        if not re.fullmatch("[0-9a-fA-F]{32}", client):
            raise failure("invalid", "a client's ID is the 32 hex digits of `id` in its card", "client")
        private = _hmac(_root_in(secret), b"client approval")
        own = bindings.crypto_scalarmult_base(private)
        self._client = bytes.fromhex(client)
        if self._client == _sha256(b"oncesig client v1" + own)[:16]:
            raise failure("invalid", "a client cannot be its own approver", "client")
        self._epochs: list[tuple[bytes, list[Callable[[bytes], bytes]]]] = []
        try:
            epoch = json.loads(manifest)
            while True:
                cluster = bytes.fromhex(epoch["id"])
                nodes = sorted((p["number"], bytes.fromhex(p["approval"])) for p in epoch["parties"])
                keys = [_hmac(cluster, b"approval tag v1", _agree(private, node), own, node) for _, node in nodes]
                if not epoch.get("done"):
                    self._epochs.append((cluster, [_tagger(key) for key in keys]))
                if not (epoch := epoch.get("predecessor")):
                    break
        except (ValueError, TypeError, KeyError, CryptoError):
            raise failure("invalid", "give the text that `oncesig manifest verify --json` prints", "manifest") from None

    def approve(self, job: Job) -> bytes:
        """Returns the job's `approval`, and judges nothing.

        An approval cannot be withdrawn, so to enforce a limit, count the job's name, key, path and message durably
        before you hand it out, and give nothing back.
        """
        job = _take(job, "ed25519")
        mark = "@" + _sha256(job.job.encode(errors="surrogatepass"))[:16].hex()
        path = b"" if job.path is None else path_text(job.path)
        subject = bytes.fromhex(job.key) + _sha256(job.message) + mark.encode() + path
        approval = b""
        for cluster, parties in self._epochs:
            digest = _sha256(b"oncesig1 okay" + self._client + _sha256(b"oncesig1 task" + cluster + subject))
            approval += _counted(cluster[:4] + b"".join(tag(digest) for tag in parties))
        return approval


def _root_in(secret: str) -> bytes:
    try:
        fields = tomllib.loads(secret.removeprefix("\ufeff").replace("\xa0", " "))
        root, check = bytes.fromhex(fields["root"]), bytes.fromhex(fields["check"])
    except (ValueError, TypeError, KeyError):
        why = "give the whole text of a file from `oncesig client init`, and not its name"
        raise failure("invalid", why, "secret") from None
    # The check covers the kind of secret too.
    if not hmac.compare_digest(check, _hmac(root, b"check client secret")[:8]):
        raise failure("invalid", "the secret is damaged, or is not a client's; restore it from its backup", "secret")
    return root


def _agree(private: bytes, public: bytes) -> bytes:
    if len(public) != len(private):  # which PyNaCl does not check
        raise ValueError("an X25519 key has 32 bytes")
    return bindings.crypto_scalarmult(private, public)
