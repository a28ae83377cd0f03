"""Payments: their rules and their one encoding, as docs/protocol.md describes them."""

import hashlib
import re
import secrets
import struct
import time
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field, replace
from enum import IntEnum
from typing import Self

from . import _proofs
from ._cached import cached_property
from .addresses import format_address, is_weak, parse_address
from .assets import check_asset, is_asset, show, sums
from .errors import InvalidPayment
from .keys import Ledger, SecretKey, Signer
from .policy import Policy

MAX_INPUTS = 2048
MAX_OUTPUTS = 2048
MAX_REFERENCE_BYTES = 64
MAX_AMOUNT = 2**64 - 1
DEFAULT_LIFETIME_S = 300

_KEY_BYTES, _ASSET_BYTES = 16, 8
_HEADER = struct.Struct(">BBBBHHQI")
_INPUT = struct.Struct(">32sH32sQ")
_OUTPUT = struct.Struct(">32sQ")
_SIGNATURE_BYTES = 64
_MOST_OUTPUTS_THAT_FOLLOW = 8
_SCATTER_ONE_IN = 16


class Kind(IntEnum):
    TRANSFER = 0
    MINT = 1
    REDEEM = 2
    SEIZE = 3


class Placement(IntEnum):
    """Where the payment's record and outputs go. Only a hint for speed."""

    SCATTER = 0
    FOLLOW = 1


@dataclass(frozen=True)
class CoinId:
    """One output of one payment. Written `<payment ID>:<index>`."""

    payment: str
    index: int

    def __post_init__(self) -> None:
        check_hex(self.payment, "a payment ID")
        if not 0 <= self.index < 2**16:
            raise ValueError("an output's index is from 0 to 65535")

    @classmethod
    def parse(cls, text: str) -> Self:
        if not (match := re.fullmatch(r"(\w+):([0-9]+)", text)):
            raise ValueError("a coin ID is a payment ID, a colon and an output index")
        return cls(match[1].lower(), int(match[2]))

    def __str__(self) -> str:
        return f"{self.payment}:{self.index}"


@dataclass(frozen=True)
class Output:
    owner: str
    amount: int
    asset: str = ""
    """A code such as `EUR`, or empty for the ledger's founding asset."""

    def __post_init__(self) -> None:
        _check_holding(self.owner, self.amount, self.asset)

    @classmethod
    def to(cls, address: str, amount: int, asset: str = "") -> Self:
        """Use this for any payee but yourself: an address has a checksum, and a bare key has none."""
        return cls(parse_address(address), amount, asset)


@dataclass(frozen=True)
class Coin:
    """An output that was created, as a later payment names it among its inputs."""

    id: CoinId
    owner: str
    amount: int
    asset: str = ""

    def __post_init__(self) -> None:
        _check_holding(self.owner, self.amount, self.asset)


@dataclass(frozen=True)
class Payment:
    """A payment that obeys the rules: making one that does not raises `InvalidPayment`.

    The same fields with another expiry are another payment, so make a payment once and save it. Where `expiry`
    is optional, it is five minutes ahead by this machine's clock. `Client.expiry` does not rely on that clock.

    Payments that are alike in every field are one payment. So `transfer`, `mint` and `redeem` draw a random nonce,
    unless you give one and an expiry.
    """

    kind: Kind
    placement: Placement
    inputs: tuple[Coin, ...]
    outputs: tuple[Output, ...]
    nonce: int = 0
    reference: bytes = b""
    expiry: int = field(kw_only=True)
    """The last second, in Unix time, in which it may be accepted."""
    key: bytes | None = field(default=None, kw_only=True)
    """The 16 bytes by which the index knows a transfer. The ledger gives them no meaning."""

    @classmethod
    def transfer(
        cls,
        inputs: Iterable[Coin],
        outputs: Iterable[Output],
        reference: bytes = b"",
        *,
        expiry: int | None = None,
        nonce: int | None = None,
    ) -> Self:
        """Follows its first input, unless it is a wide payout.

        Without a `nonce`, one in sixteen scatters too, so that money spreads over the shards.
        """
        outputs = tuple(outputs)
        mixes = nonce is None and secrets.randbelow(_SCATTER_ONE_IN) == 0
        is_wide = len(outputs) > _MOST_OUTPUTS_THAT_FOLLOW
        placement = Placement.SCATTER if mixes or is_wide else Placement.FOLLOW
        # A larger nonce marks a wallet's receipt.
        nonce = _or_random(nonce, expiry, bits=40)
        return cls(
            Kind.TRANSFER, placement, tuple(inputs), outputs, nonce, reference, expiry=_or_default(expiry)
        )

    @classmethod
    def mint(
        cls,
        outputs: Iterable[Output],
        nonce: int | None = None,
        reference: bytes = b"",
        *,
        expiry: int | None = None,
    ) -> Self:
        """Makes new money."""
        nonce = _or_random(nonce, expiry)
        return cls(
            Kind.MINT, Placement.SCATTER, (), tuple(outputs), nonce, reference, expiry=_or_default(expiry)
        )

    @classmethod
    def redeem(
        cls,
        inputs: Iterable[Coin],
        change: Iterable[Output] = (),
        reference: bytes = b"",
        *,
        expiry: int | None = None,
        nonce: int | None = None,
    ) -> Self:
        """Removes from the ledger what `inputs` hold beyond `change`."""
        nonce, expiry = _or_random(nonce, expiry), _or_default(expiry)
        return cls(
            Kind.REDEEM, Placement.FOLLOW, tuple(inputs), tuple(change), nonce, reference, expiry=expiry
        )

    @classmethod
    def seize(
        cls,
        inputs: Iterable[Coin],
        outputs: Iterable[Output],
        reference: bytes = b"",
        *,
        expiry: int | None = None,
        nonce: int | None = None,
    ) -> Self:
        """Moves frozen owners' coins of one asset. Only that asset's freeze authority signs."""
        return replace(cls.transfer(inputs, outputs, reference, expiry=expiry, nonce=nonce), kind=Kind.SEIZE)

    @staticmethod
    def decode(body: bytes) -> "Payment":
        """Reads a `body`, as a signer on another machine does. Whatever follows it is ignored."""
        return _decode_body(body)

    def __post_init__(self) -> None:
        if not 0 <= self.nonce < 2**64:
            raise InvalidPayment("malformed", "a nonce is from 0 to 2**64 - 1")
        if type(self.expiry) is not int or not 0 <= self.expiry < 2**32:
            raise InvalidPayment("malformed", "an expiry is a Unix time in whole seconds, below 2**32")
        if self.key is not None and (len(self.key) != _KEY_BYTES or not any(self.key)):
            raise InvalidPayment("malformed", f"a key has {_KEY_BYTES} bytes, which are not all zero")
        _check_sizes(len(self.reference), len(self.inputs), len(self.outputs))
        self._check_shape()
        self._check_amounts()
        if any(is_weak(output.owner) for output in self.outputs):
            raise InvalidPayment("weak_owner", "an output's owner is a key that anybody can sign for")

    @cached_property
    def body(self) -> bytes:
        """The canonical encoding."""
        sizes = len(self.reference), len(self.inputs), len(self.outputs)
        assets = [it.asset for side in (self.inputs, self.outputs) for it in side]
        version = 2 if self.key or any(assets) or self.kind == Kind.SEIZE else 1
        parts = [_HEADER.pack(version, self.kind, self.placement, *sizes, self.nonce, self.expiry)]
        for coin in self.inputs:
            parent, owner = bytes.fromhex(coin.id.payment), bytes.fromhex(coin.owner)
            parts.append(_INPUT.pack(parent, coin.id.index, owner, coin.amount))
        parts += (_OUTPUT.pack(bytes.fromhex(output.owner), output.amount) for output in self.outputs)
        parts.append(self.reference)
        if version == 2:
            parts.append(self.key or bytes(_KEY_BYTES))
            parts += (asset.encode().ljust(_ASSET_BYTES, b"\0") for asset in assets)
        return b"".join(parts)

    @cached_property
    def digest(self) -> bytes:
        return hashlib.sha256(self.body).digest()

    @cached_property
    def id(self) -> str:
        slot = self.inputs[0].id.payment if self.placement == Placement.FOLLOW else self.digest.hex()
        return f"{slot[:4]}{self.digest[2:28].hex()}{self.expiry:08x}"

    @cached_property
    def coins(self) -> tuple[Coin, ...]:
        """The coins that it creates, one for each output. They are known before it is sent."""
        return tuple(
            Coin(CoinId(self.id, i), out.owner, out.amount, out.asset) for i, out in enumerate(self.outputs)
        )

    def paid_to(self, payee: str, asset: str = "") -> int:
        """What others pay to this public key, in one asset. It is zero if the key owns an input, since its outputs are then change."""
        check_hex(payee, "a public key")
        if any(coin.owner == payee for coin in self.inputs):
            return 0
        return sums(output for output in self.outputs if output.owner == payee)[asset]

    def signers(self, ledger: Ledger) -> list[str]:
        """Who must sign, in order: each distinct owner as it first appears, then the asset's issuer or redeemer.

        Only the freeze authority signs a seizure.
        """
        if self.kind == Kind.SEIZE:
            return [ledger.seizer(self.inputs[0].asset)]
        owners = list(dict.fromkeys(coin.owner for coin in self.inputs))
        if self.kind == Kind.TRANSFER:
            return owners
        asset = (self.inputs or self.outputs)[0].asset
        return [*owners, ledger.authority(asset, redeems=self.kind == Kind.REDEEM)]

    def message(self, ledger: Ledger) -> bytes:
        """The bytes that each signer signs."""
        return ledger.signed_message(self.digest)

    def sign(
        self,
        ledger: Ledger,
        *keys: Signer,
        policies: Iterable[Policy] = (),
        signatures: Mapping[str, bytes] | None = None,
    ) -> "SignedPayment":
        """Signs with those of `keys` that are needed. Give the policy of each owner that is more than one key.

        `signatures` were made elsewhere, each by an address or a `p256_signer`. Those of P-256 may be in DER.
        """
        signers, by_owner = (
            self.signers(ledger),
            {key.public: key for key in keys if isinstance(key, SecretKey)},
        )
        issuer = signers[-1] if self.kind != Kind.TRANSFER and signers[-1] != ledger.issuer else None
        if not issuer and all(signer in by_owner for signer in signers):
            return SignedPayment(
                self, tuple(by_owner[signer].sign(ledger, self.digest) for signer in signers)
            )

        made, by_name = dict(signatures or {}), {key.key_name: key for key in keys}
        known = {policy.owner: policy for policy in policies}
        if not known.keys() >= set(signers):
            known |= {policy.owner: policy for policy in map(Policy.parse, {*made, *by_name})}
        if missing := [signer for signer in signers if signer not in known]:
            raise ValueError(f"no secret key was given for {missing[0]}")
        needed = [known[signer] for signer in signers]
        for name in {name for policy in needed for name in policy.signers} & by_name.keys() - made.keys():
            made[name] = by_name[name].sign_message(self.message(ledger))
        addresses = list(map(format_address, signers))
        if not issuer and all(address in made for address in addresses):
            return SignedPayment(self, tuple(made[address] for address in addresses))
        return SignedPayment.decode(self.body + _proofs.encode(needed, made, self.expiry, issuer))

    def _check_shape(self) -> None:
        if self.kind == Kind.MINT and (self.inputs or self.placement == Placement.FOLLOW):
            raise InvalidPayment("bad_mint", "a mint has no inputs, and scatters")
        if self.kind != Kind.MINT and not self.inputs:
            raise InvalidPayment("no_inputs", "there are no inputs")
        if self.kind != Kind.REDEEM and not self.outputs:
            raise InvalidPayment("no_outputs", "there are no outputs")
        if self.kind != Kind.TRANSFER and len({*sums(self.inputs), *sums(self.outputs)}) > 1:
            raise InvalidPayment("mixed_assets", "a mint, a redemption or a seizure has one asset")
        first_positions: dict[CoinId, int] = {}
        for position, coin in enumerate(self.inputs):
            if first_positions.setdefault(coin.id, position) != position:
                raise InvalidPayment("repeated_input", f"input {position} repeats an earlier one", position)

    def _check_amounts(self) -> None:
        inputs, outputs = [coin.amount for coin in self.inputs], [output.amount for output in self.outputs]
        if 0 in inputs or 0 in outputs:
            raise InvalidPayment("zero_amount", "an amount is zero", inputs.index(0) if 0 in inputs else None)
        spent, created = sums(self.inputs), sums(self.outputs)
        if max(*spent.values(), *created.values(), 0) > MAX_AMOUNT:
            raise InvalidPayment("overflow", f"the amounts add up to more than {MAX_AMOUNT}")
        for asset in {*spent, *created} if self.kind != Kind.MINT else ():
            taken, given = spent[asset], created[asset]
            if taken <= given if self.kind == Kind.REDEEM else taken != given:
                why = f"the inputs add up to {show(taken, asset)} and the outputs to {show(given, asset)}"
                raise InvalidPayment("unbalanced", why)


@dataclass(frozen=True)
class SignedPayment:
    """What a client submits. The signatures may be made elsewhere, in the order of `Payment.signers`."""

    payment: Payment
    signatures: tuple[bytes, ...]
    """If it has proofs, these are only pieces of their encoding."""

    def __post_init__(self) -> None:
        firsts: dict[str, int] = {}
        for position, coin in enumerate(self.payment.inputs if self.payment.kind != Kind.SEIZE else ()):
            firsts.setdefault(coin.owner, position)
        needs_issuer = self.payment.kind != Kind.TRANSFER
        if self.signatures and self.signatures[0].startswith(_proofs.MARKER):
            return _proofs.check(b"".join(self.signatures), firsts, needs_issuer, self.payment.expiry)
        expected = len(firsts) + needs_issuer
        if [len(signature) for signature in self.signatures] != [_SIGNATURE_BYTES] * expected:
            raise InvalidPayment("signature_count", f"exactly {expected} signatures must follow the payment")

    @property
    def id(self) -> str:
        return self.payment.id

    def encode(self) -> bytes:
        """Save these bytes before you submit, so that you can submit them again after a crash."""
        return self.payment.body + b"".join(self.signatures)

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Checks every rule but that the signatures verify."""
        payment = _decode_body(data)
        starts = range(len(payment.body), len(data), _SIGNATURE_BYTES)
        return cls(payment, tuple(data[start : start + _SIGNATURE_BYTES] for start in starts))


def check_hex(text: str, what: str) -> None:
    if not re.fullmatch("[0-9a-f]{64}", text):
        raise ValueError(f"{what} is 64 lowercase hexadecimal digits")


def _or_default(expiry: int | None) -> int:
    return int(time.time()) + DEFAULT_LIFETIME_S if expiry is None else expiry


def _or_random(nonce: int | None, expiry: int | None, bits: int = 64) -> int:
    if nonce is not None and expiry is None:
        raise ValueError("a nonce alone does not make a payment safe to repeat: give the same expiry too")
    return secrets.randbits(bits) if nonce is None else nonce


def _check_holding(owner: str, amount: int, asset: str) -> None:
    check_hex(owner, "a public key")
    check_asset(asset)
    if type(amount) is not int or amount < 0:
        raise ValueError("an amount is a positive int, in minor units")


def _check_sizes(reference_bytes: int, inputs: int, outputs: int) -> None:
    if reference_bytes > MAX_REFERENCE_BYTES:
        raise InvalidPayment("reference_too_long", f"the reference is over {MAX_REFERENCE_BYTES} bytes")
    if inputs > MAX_INPUTS:
        raise InvalidPayment("too_many_inputs", f"there are more than {MAX_INPUTS} inputs")
    if outputs > MAX_OUTPUTS:
        raise InvalidPayment("too_many_outputs", f"there are more than {MAX_OUTPUTS} outputs")


def _decode_body(data: bytes) -> Payment:
    if len(data) < _HEADER.size:
        raise InvalidPayment("malformed", "the payment is cut short")
    header = _HEADER.unpack_from(data)
    version, kind, placement, reference_bytes, input_count, output_count, nonce, expiry = header
    if version not in (1, 2):
        raise InvalidPayment("unsupported_version", f"encoding version {version} is not supported")
    if kind > (Kind.SEIZE if version == 2 else Kind.REDEEM) or placement > max(Placement):
        raise InvalidPayment("malformed", "the kind or the placement is unknown")
    _check_sizes(reference_bytes, input_count, output_count)

    outputs_at = _HEADER.size + input_count * _INPUT.size
    reference_at = outputs_at + output_count * _OUTPUT.size
    key_at, count = reference_at + reference_bytes, input_count + output_count
    end = key_at + (_KEY_BYTES + count * _ASSET_BYTES) * (version == 2)
    if len(data) < end:
        raise InvalidPayment("malformed", "the payment is cut short")
    if version == 2 and kind != Kind.SEIZE and not any(data[key_at:end]):
        raise InvalidPayment("malformed", "the payment needs no version 2")
    key, assets = _decode_extension(data[key_at:end]) if version == 2 else (None, [""] * count)
    inputs = _INPUT.iter_unpack(data[_HEADER.size : outputs_at])
    outputs = _OUTPUT.iter_unpack(data[outputs_at:reference_at])
    return Payment(
        Kind(kind),
        Placement(placement),
        tuple(
            Coin(CoinId(parent.hex(), i), owner.hex(), amount, asset)
            for (parent, i, owner, amount), asset in zip(inputs, assets)
        ),
        tuple(
            Output(owner.hex(), amount, asset)
            for (owner, amount), asset in zip(outputs, assets[input_count:])
        ),
        nonce,
        data[reference_at:key_at],
        expiry=expiry,
        key=key,
    )


def _decode_extension(data: bytes) -> tuple[bytes | None, list[str]]:
    """What version 2 adds: the key, and the asset of each input and output."""
    key, starts = data[:_KEY_BYTES], range(_KEY_BYTES, len(data), _ASSET_BYTES)
    assets = [data[start : start + _ASSET_BYTES].rstrip(b"\0").decode("latin-1") for start in starts]
    if not all(map(is_asset, assets)):
        raise InvalidPayment("malformed", "an asset is malformed")
    return key if any(key) else None, assets
