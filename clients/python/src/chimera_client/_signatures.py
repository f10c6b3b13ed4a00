"""BLS signatures in G1 for votes, and Ed25519 for cards."""

import functools
import hashlib
from typing import TypeAlias

from py_arkworks_bls12381 import GT, G1Point, G2Point

VOTE_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
POSSESSION_TAG = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


@functools.lru_cache(maxsize=8192)
def _vote_key(compressed: bytes) -> G2Point:
    """Raises `ValueError` for anything outside the subgroup, as decoding a signature does."""
    return G2Point.from_compressed_bytes(compressed)


def bls_signed(keys: list[bytes], message: bytes, signature: bytes, tag: bytes) -> bool:
    key = sum(map(_vote_key, keys), G2Point.identity())
    points = [G1Point.from_compressed_bytes(signature), G1Point.hash_to_curve(message, tag)]
    return key != G2Point.identity() and GT.pairing_check(points, [-G2Point(), key])


# Validators accept cards by the rules of ZIP 215. OpenSSL and libsodium reject some of those, so with either of them
# one validator's odd card would stop this client at a handover for good. Only public values pass through here.
_Point: TypeAlias = tuple[int, int, int]
_P = 2**255 - 19
_ORDER = 2**252 + 27742317777372353535851937790883648493
_D = -121665 * pow(121666, -1, _P) % _P
_BASE = bytes([0x58] + [0x66] * 31)


def _decode(encoded: bytes) -> _Point:
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    square = (y * y - 1) * pow(_D * y * y + 1, -1, _P) % _P
    root = pow(square, (_P + 3) // 8, _P)
    for x in (root, root * pow(2, (_P - 1) // 4, _P) % _P):
        if x * x % _P == square:
            return (x if x % 2 == sign else -x), y, 1
    raise ValueError("no point of the curve")


def _add(first: _Point, second: _Point) -> _Point:
    """The complete addition law, in projective coordinates."""
    (x1, y1, z1), (x2, y2, z2) = first, second
    z, xx, yy = z1 * z2 % _P, x1 * x2 % _P, y1 * y2 % _P
    below, above = (z * z - _D * xx * yy) % _P, (z * z + _D * xx * yy) % _P
    return z * below * (x1 * y2 + y1 * x2) % _P, z * above * (yy + xx) % _P, below * above % _P


def _times(factor: int, point: _Point) -> _Point:
    total = (0, 1, 1)
    for bit in f"{factor:b}":
        total = _add(total, total)
        if bit == "1":
            total = _add(total, point)
    return total


def ed25519_signed(key: bytes, message: bytes, signature: bytes) -> bool:
    nonce, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    challenge = int.from_bytes(hashlib.sha512(nonce + key + message).digest(), "little") % _ORDER
    x1, y1, z1 = _times(8 * scalar, _decode(_BASE))
    x2, y2, z2 = _times(8, _add(_decode(nonce), _times(challenge, _decode(key))))
    return scalar < _ORDER and (x1 * z2 - x2 * z1) % _P == 0 and (y1 * z2 - y2 * z1) % _P == 0
