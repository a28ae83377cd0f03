"""Policies: who may spend a coin, and when. docs/policies.md describes them."""

import hashlib
import re
from collections.abc import Container, Iterator
from dataclasses import dataclass
from enum import IntEnum
from io import BytesIO
from typing import Self

from cryptography.hazmat.primitives.asymmetric.ec import SECP256R1, EllipticCurvePublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from ._cached import cached_property
from .addresses import format_address, is_weak, parse_address

MAX_KEYS, MAX_PARTS, MAX_DEPTH = 16, 32, 4

_TOO_LARGE = f"a policy has at most {MAX_KEYS} keys and {MAX_PARTS} parts"
_SYNTAX = (
    "a policy is an address, p256:KEY, before(TIME), after(TIME), all(...), any(...) or at_least(N, ...)"
)


class _Tag(IntEnum):
    ED25519, P256, BEFORE, AFTER, AT_LEAST = range(1, 6)


_FIELD_BYTES = dict(zip(_Tag, (32, 64, 4, 4, 2), strict=True))


@dataclass(frozen=True)
class _Part:
    tag: _Tag
    field: bytes
    """A key, a time, or the threshold and the number of parts."""
    parts: tuple["_Part", ...] = ()

    @property
    def is_key(self) -> bool:
        return self.tag in (_Tag.ED25519, _Tag.P256)

    def walk(self, depth: int = 0) -> Iterator[tuple[int, "_Part"]]:
        yield depth, self
        for part in self.parts:
            yield from part.walk(depth + 1)

    def needs_no_key(self) -> bool:
        if self.tag == _Tag.AT_LEAST:
            return sum(part.needs_no_key() for part in self.parts) >= self.field[0]
        return not self.is_key

    def met_from(self, expiry: int, signers: Container[str]) -> int | None:
        time = int.from_bytes(self.field)
        match self.tag:
            case _Tag.BEFORE:
                return 0 if expiry < time else None
            case _Tag.AFTER:
                return time if time <= expiry else None
            case _Tag.AT_LEAST:
                starts = (part.met_from(expiry, signers) for part in self.parts)
                times = sorted(start for start in starts if start is not None)
                return times[self.field[0] - 1] if len(times) >= self.field[0] else None
        return 0 if str(self) in signers else None

    def __str__(self) -> str:
        match self.tag:
            case _Tag.ED25519:
                return format_address(self.field.hex())
            case _Tag.P256:
                return f"p256:04{self.field.hex()}"
            case _Tag.BEFORE | _Tag.AFTER:
                return f"{self.tag.name.lower()}({int.from_bytes(self.field)})"
        opening = {len(self.parts): "all(", 1: "any("}.get(self.field[0], f"at_least({self.field[0]}, ")
        return f"{opening}{', '.join(map(str, self.parts))})"


@dataclass(frozen=True, repr=False)
class Policy:
    """Make one with `Policy.parse`. Keep its text: without it, the policy's coins cannot be spent."""

    _root: _Part

    def __post_init__(self) -> None:
        for depth, part in self._root.walk():
            if part.tag == _Tag.ED25519 and is_weak(part.field.hex()):
                raise ValueError("anybody can sign for one of the keys")
            if part.tag == _Tag.AT_LEAST and depth == MAX_DEPTH:
                raise ValueError(f"a policy's thresholds are at most {MAX_DEPTH} deep")
            if part.tag == _Tag.AT_LEAST and not 1 <= part.field[0] <= len(part.parts):
                raise ValueError("a threshold is from 1 to the number of its parts")
            if len(set(part.parts)) < len(part.parts):
                raise ValueError("a threshold names a part twice, which would count twice")
        if len(self.signers) > MAX_KEYS:
            raise ValueError(_TOO_LARGE)
        if self._root.needs_no_key():
            raise ValueError("anybody could meet that policy, since it has a way that needs no key")

    @classmethod
    def parse(cls, text: str) -> Self:
        """Such as `at_least(2, ADDRESS, ADDRESS, p256:KEY)`. Times are Unix seconds."""
        words = re.findall(r"[(),]|[^\s(),]+", text)[::-1]
        try:
            root = _parse(words, iter(range(MAX_PARTS)))
        except (IndexError, OverflowError):
            raise ValueError(_SYNTAX) from None
        if words:
            raise ValueError(_SYNTAX)
        return cls(root)

    @classmethod
    def read(cls, data: BytesIO) -> Self:
        return cls(_read(data, iter(range(MAX_PARTS))))

    def encode(self) -> bytes:
        return b"".join(bytes([part.tag]) + part.field for _, part in self._root.walk())

    @cached_property
    def owner(self) -> str:
        """What outputs name. A lone Ed25519 key is its own owner."""
        if self._root.tag == _Tag.ED25519:
            return self._root.field.hex()
        return hashlib.sha256(b"tollgate/policy/v1" + self.encode()).hexdigest()

    @property
    def address(self) -> str:
        """What others pay to."""
        return format_address(self.owner)

    @cached_property
    def signers(self) -> tuple[str, ...]:
        """Its distinct keys, as they are written, in the order in which each first appears."""
        return tuple(dict.fromkeys(str(part) for _, part in self._root.walk() if part.is_key))

    def met_from(self, expiry: int, signers: Container[str]) -> int | None:
        """The first second in which a payment with this expiry and these signers meets it, if there is one."""
        return self._root.met_from(expiry, signers)

    def __repr__(self) -> str:
        return str(self._root)


def p256_signer(key: EllipticCurvePublicKey) -> str:
    """How a policy names this key."""
    if not isinstance(key.curve, SECP256R1):
        raise ValueError("that is not a P-256 key")  # noqa: TRY004
    return "p256:" + key.public_bytes(Encoding.X962, PublicFormat.UncompressedPoint).hex()


def take(data: BytesIO, count: int) -> bytes:
    if len(taken := data.read(count)) < count:
        raise ValueError("it is cut short")
    return taken


def _read(data: BytesIO, room: Iterator[int]) -> _Part:
    if next(room, None) is None:
        raise ValueError(_TOO_LARGE)
    tag = _Tag(take(data, 1)[0])
    field = take(data, _FIELD_BYTES[tag])
    return _Part(tag, field, tuple(_read(data, room) for _ in range(field[1] if tag == _Tag.AT_LEAST else 0)))


def _parse(words: list[str], room: Iterator[int]) -> _Part:
    """The words are in reverse order."""
    if next(room, None) is None:
        raise ValueError(_TOO_LARGE)
    word = words.pop()
    if words[-1:] != ["("]:
        return _parse_key(word)
    words.pop()
    if word in ("before", "after"):
        return _Part(_Tag[word.upper()], _parse_number(words, ")").to_bytes(4))
    needed = _parse_number(words, ",") if word == "at_least" else 1
    parts = [_parse(words, room)]
    while (mark := words.pop()) == ",":
        parts.append(_parse(words, room))
    if mark != ")" or word not in ("all", "any", "at_least"):
        raise ValueError(_SYNTAX)
    return _Part(_Tag.AT_LEAST, bytes([len(parts) if word == "all" else needed, len(parts)]), tuple(parts))


def _parse_key(word: str) -> _Part:
    if not word.startswith("p256:04"):
        return _Part(_Tag.ED25519, bytes.fromhex(parse_address(word)))
    point = bytes.fromhex(word.removeprefix("p256:"))
    EllipticCurvePublicKey.from_encoded_point(SECP256R1(), point)
    return _Part(_Tag.P256, point[1:])


def _parse_number(words: list[str], end: str) -> int:
    if not re.fullmatch("[0-9]+", digits := words.pop()) or words.pop() != end:
        raise ValueError(_SYNTAX)
    return int(digits)
