"""Addresses: public keys as people pass them to each other, with a checksum (bech32m)."""

from functools import lru_cache

import bech32m

_PREFIX, _VERSION = "toll", 1

_P = 2**255 - 19
_ORDER_8_Y = int.from_bytes(
    bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"), "little"
)
_SMALL_ORDER_Y = {0, 1, _P - 1, _ORDER_8_Y, _P - _ORDER_8_Y}


@lru_cache(maxsize=1024)  # A policy names its keys by address, and the checksum costs more than a signature.
def format_address(public: str) -> str:
    """The address of a public key."""
    key = bytes.fromhex(public)
    if len(key) != 32:
        raise ValueError("a public key is 64 hexadecimal digits")
    return bech32m.encode(_PREFIX, _VERSION, key)


def parse_address(address: str) -> str:
    """The public key. Raises `ValueError` for a typing mistake, or a key that anybody can sign for."""
    try:
        version, key = bech32m.decode(_PREFIX, address)
    except (bech32m.DecodeError, IndexError):
        version, key = 0, b""
    if version != _VERSION or len(key) != 32:
        raise ValueError("that is not an address, or it is mistyped")
    if is_weak(key.hex()):
        raise ValueError("anybody can sign for that key")
    return key.hex()


def is_weak(public: str) -> bool:
    """Whether it is a point of small order, however it is written. The top bit is the sign of x."""
    return int.from_bytes(bytes.fromhex(public), "little") % 2**255 % _P in _SMALL_ORDER_Y
