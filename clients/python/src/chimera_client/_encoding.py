"""Borsh and Chimera's compact forms. Each function takes exactly one JSON value for each encoding, or raises."""

import hashlib
import re
from collections.abc import Callable, Iterable
from typing import TypeAlias

from .errors import require
from .shapes import Json

Encoder: TypeAlias = Callable[[Json], bytes]

_UUID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_KEY_BYTES_MAX = 64


def sha256(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


def digest(domain: str, *parts: bytes) -> bytes:
    return sha256(text(domain), *parts)


def _unsigned(size: int) -> Encoder:
    def encode(value: Json) -> bytes:
        require(type(value) is int and 0 <= value < 256**size, "a number is out of range")
        return int(value).to_bytes(size, "little")

    return encode


u8, u16, u32, u64 = (_unsigned(size) for size in (1, 2, 4, 8))


def var(value: int) -> bytes:
    """LEB128."""
    u64(value)
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + var(value >> 7)


def flag(value: Json) -> bytes:
    require(type(value) is bool, "a flag is neither true nor false")
    return bytes([value])


def unhex(value: Json, size: int | None = None) -> bytes:
    data = bytes.fromhex(value)
    require(len(value) == 2 * len(data) and size in (None, len(data)), "a byte string has the wrong length")
    return data


def hash32(value: Json) -> bytes:
    return unhex(value, 32)


def text(value: Json) -> bytes:
    data = str.encode(value)
    return u32(len(data)) + data


def option(value: Json, encode: Encoder) -> bytes:
    return b"\0" if value is None else b"\1" + encode(value)


def vec(items: Json, encode: Encoder, length: Encoder = u32) -> bytes:
    require(isinstance(items, list), "a list is expected")
    return length(len(items)) + b"".join(map(encode, items))


def ordered_map(entries: Json, encode: Encoder) -> bytes:
    return vec(sorted(entries), lambda name: text(name) + encode(entries[name]))


def key(value: Json) -> bytes:
    if _UUID.fullmatch(value):
        return b"\0" + bytes.fromhex(value.replace("-", ""))
    data = str.encode(value)
    require(1 <= len(data) <= _KEY_BYTES_MAX, "a key is empty or too long")
    return u8(len(data)) + data


def pool_digest(name: Json) -> bytes:
    return sha256(b"chimera/1/pool", str.encode(name))[:16]


def units(value: Json) -> bytes:
    """Takes a list of numbers, or ranges such as `0-9,12`."""
    if not isinstance(value, str):
        return _runs((unit, unit) for unit in value)
    ranges = (part.split("-", 1) for part in value.split(","))
    return _runs((int(ends[0]), int(ends[-1])) for ends in ranges)


def _runs(ranges: Iterable[tuple[int, int]]) -> bytes:
    runs: list[list[int]] = []
    for first, last in sorted(ranges):
        require(u16(first) and u16(last) and first <= last, "a range of units runs backwards")
        if runs and first <= runs[-1][1] + 1:
            runs[-1][1] = max(runs[-1][1], last)
        else:
            runs.append([first, last])
    return vec(runs, lambda run: var(run[0]) + var(run[1] - run[0]), var)
