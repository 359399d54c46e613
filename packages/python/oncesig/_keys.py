import bisect
import hashlib
import itertools
import re
import unicodedata
from typing import Literal

from nacl import bindings
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from ._errors import failure
from ._unicode import CLASSES

Curve = Literal["ed25519", "secp256k1"]
"""What a cluster's keys lie on. Bitcoin's is secp256k1."""

# A character's class is "x" if Unicode 15.0 lacks it. Otherwise it is how many marks
# the character ends with, counted from "a", or from "A" if they add to those before it.
_KINDS = re.findall(r"\D", CLASSES)
_ENDS = list(itertools.accumulate(map(int, re.findall(r"\d+", CLASSES))))

# Python 3.11 lacks the marks that are new in Unicode 15.0. Each has here an older one
# of its combining class which, like it, is part of no other character.
_STAND_INS = {
    **dict.fromkeys("\U00011f41\U00011f42", "\u094d"),
    **dict.fromkeys("\U00010efd\U00010efe\U00010eff\U0001e4ee", "\u0316"),
    **dict.fromkeys("\U0001e08f\U0001e4ef", "\u0305"),
    **dict.fromkeys("\U0001e4ec\U0001e4ed", "\u0315"),
}


def _class_of(character: str) -> str:
    return str(_KINDS[bisect.bisect(_ENDS, ord(character))])


def normalize(text: str) -> str:
    """Returns text as gateways store it: in the NFC of Unicode 15.0, with U+034F after each 30 marks in a row."""
    done, known, marks = "", "", 0
    for character in text:
        kind = _class_of(character)
        own = max("abcd".find(kind.lower()), 0)
        marks = marks + own if kind.isupper() else own
        if marks > 30:
            known, marks = known + "\u034f", own
        if kind == "x":
            done, known = done + _nfc(known) + character, ""
        else:
            known += character
    return done + _nfc(known)


def _nfc(text: str) -> str:
    """Returns the NFC of Unicode 15.0, which keeps the marks of one class in their order."""
    originals = {mark: [c for c in text if _STAND_INS.get(c, c) == mark] for mark in set(_STAND_INS.values())}
    normal = unicodedata.normalize("NFC", "".join(_STAND_INS.get(c, c) for c in text))
    return "".join(originals[c].pop(0) if c in originals else c for c in normal)


def key_bytes(key: str) -> bytes:
    """A key's ID is its public key."""
    if not isinstance(key, str) or not re.fullmatch("[0-9a-fA-F]{64}", key):
        raise failure("invalid", "a key's ID is 64 hex digits; find_key gives it for a label", "key")
    return bytes.fromhex(key)


def check_curve_name(curve: Curve) -> None:
    if curve not in ("ed25519", "secp256k1"):
        raise failure("invalid", 'name the curve: "ed25519", or "secp256k1" for Bitcoin', "curve")


def path_text(path: str) -> bytes:
    """Returns a path's bytes, unless gateways would refuse it."""
    text = normalize(path) if isinstance(path, str) else ""
    if re.search(r"[\0-\x1f\x7f-\x9f\ud800-\udfff]|^[\s\ufeff]|\s$", text) or not 1 <= len(text.encode()) <= 128:
        why = "a path is 1 to 128 bytes of text, with no control character, and no space at either end"
        raise failure("invalid", why, "path")
    return text.encode()


def derive_key(parent: str, path: str, curve: Curve) -> str:
    """Returns the public key, in hex, under which a key's jobs with this path verify. It calls nobody.

    The parent must be a key that create_keys made. It refuses a path from which other programs might derive another.
    An ID does not show its curve, so name the cluster's.
    """
    check_curve_name(curve)
    if path_text(path).decode().count("\u034f") != path.count("\u034f") or "x" in map(_class_of, path):
        why = "it has a character that Unicode 15.0 lacks, or over 30 combining marks in a row"
        raise failure("invalid", f"programs may disagree on this path's key: {why}", "path")
    if curve == "ed25519" and not bindings.crypto_core_ed25519_is_valid_point(key_bytes(parent)):
        raise failure("invalid", 'the parent is no public key on ed25519; a Bitcoin key needs "secp256k1"', "key")
    return derive(parent, path, curve)


def derive(parent: str, path: str, curve: Curve = "ed25519") -> str:
    """Follows docs/use/keys.md#derived-keys."""
    point = key_bytes(parent)
    if curve == "secp256k1":
        from . import _taproot

        return _taproot.derive(point, path)
    text = normalize(path).encode()
    digest = hashlib.sha512(b"oncesig child key v1" + point + bytes([len(text)]) + text).digest()
    tweak = bindings.crypto_core_ed25519_scalar_reduce(digest)
    return bindings.crypto_core_ed25519_add(point, bindings.crypto_scalarmult_ed25519_base_noclamp(tweak)).hex()


def verify(public_key: str, message: bytes, signature: bytes, curve: Curve = "ed25519") -> bool:
    """Reports whether a signature is valid under a public key in hex."""
    if curve == "secp256k1":
        from . import _taproot

        return _taproot.verify(key_bytes(public_key), message, signature)
    try:
        VerifyKey(key_bytes(public_key)).verify(message, signature)
    except CryptoError:
        return False
    return True
