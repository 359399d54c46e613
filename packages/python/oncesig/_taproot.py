"""Bitcoin's keys. This needs the extra `oncesig[bitcoin]`, so it is imported only for them."""

import hashlib
import hmac
import re

from ecdsa import SECP256k1
from ecdsa.ellipticcurve import INFINITY, PointJacobi
from ecdsa.errors import MalformedPointError

from ._errors import failure

_SPELLING = re.compile("((0|[1-9][0-9]{0,9})/){0,5}(tr(:[0-9a-f]{64})?/)?")


def _tagged(tag: bytes, text: bytes) -> int:
    return int.from_bytes(hashlib.sha256(2 * hashlib.sha256(tag).digest() + text).digest())


def _lift(x: bytes) -> PointJacobi:
    if int.from_bytes(x) >= SECP256k1.curve.p():
        raise MalformedPointError("x is too large")
    return PointJacobi.from_bytes(SECP256k1.curve, b"\2" + x, order=SECP256k1.order)


def _compressed(point: PointJacobi) -> bytes:
    return bytes(point.to_bytes("compressed"))


def derive(parent: bytes, path: str) -> str:
    """Follows docs/use/bitcoin.md#paths."""
    if not _SPELLING.fullmatch(path + "/") or any(step.isdigit() and int(step) >> 31 for step in path.split("/")):
        raise failure("invalid", "a Taproot path is like 0/5, tr or 0/5/tr, with indexes below 2^31", "path")
    try:
        point, chain = _lift(parent), hashlib.sha256(b"MuSig2MuSig2MuSig2").digest()
    except MalformedPointError:
        raise failure("invalid", "the parent is no public key on secp256k1", "key") from None
    for step in path.split("/"):
        if step.startswith("tr"):
            x = _compressed(point)[1:]
            point, tweak = _lift(x), _tagged(b"TapTweak", x + bytes.fromhex(step[3:]))
        else:
            digest = hmac.digest(chain, _compressed(point) + int(step).to_bytes(4, signed=True), "sha512")
            tweak, chain = int.from_bytes(digest[:32]), digest[32:]
        point += SECP256k1.generator * tweak
    return _compressed(point)[1:].hex()


def verify(key: bytes, message: bytes, signature: bytes) -> bool:
    """Follows BIP 340."""
    r, s = signature[:32], int.from_bytes(signature[32:])
    if len(signature) != 64 or s >= SECP256k1.order:
        return False
    try:
        point = _lift(key)
    except MalformedPointError:
        return False
    challenge = _tagged(b"BIP0340/challenge", r + key + message)
    nonce = SECP256k1.generator.mul_add(s, point, -challenge % SECP256k1.order)
    return bool(nonce != INFINITY) and _compressed(nonce) == b"\2" + r
