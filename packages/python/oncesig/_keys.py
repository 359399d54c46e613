import hashlib
import re
import unicodedata

from nacl import bindings
from nacl.exceptions import CryptoError
from nacl.signing import VerifyKey

from ._errors import failure


def key_bytes(key: str) -> bytes:
    """A key's ID is its Ed25519 public key."""
    if not isinstance(key, str) or not re.fullmatch("[0-9a-fA-F]{64}", key):
        raise failure("invalid", "a key's ID is 64 hex digits; find_key gives it for a label", "key")
    return bytes.fromhex(key)


def derive(parent: str, path: str) -> str:
    """Follows docs/derived-keys.md."""
    point = key_bytes(parent)
    text = unicodedata.normalize("NFC", path).encode()
    digest = hashlib.sha512(b"oncesig child key v1" + point + bytes([len(text)]) + text).digest()
    tweak = bindings.crypto_core_ed25519_scalar_reduce(digest)
    return bindings.crypto_core_ed25519_add(point, bindings.crypto_scalarmult_ed25519_base_noclamp(tweak)).hex()


def verify(public_key: str, message: bytes, signature: bytes) -> bool:
    """Reports whether a signature is valid under a public key in hex."""
    try:
        VerifyKey(key_bytes(public_key)).verify(message, signature)
    except CryptoError:
        return False
    return True
