"""Proofs, which follow a body in place of bare signatures if a signer is a policy or a later issuer."""

import struct
from collections.abc import Mapping, Sequence
from io import BytesIO

from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature

from .errors import InvalidPayment
from .policy import Policy, take

MARKER = b"tollgate/proof/1"
MAX_BYTES = 16384

_TERMS = struct.Struct(">16sI32s")
_SIGNATURE_BYTES = 64


def encode(
    policies: Sequence[Policy], signatures: Mapping[str, bytes], expiry: int, issuer: str | None
) -> bytes:
    """One policy for each signer. `issuer` is `None` for a transfer, and for the founding issuer."""
    not_before = max(policy.met_from(expiry, signatures) or 0 for policy in policies)
    data = _TERMS.pack(MARKER, not_before, bytes.fromhex(issuer or ""))
    for policy in policies:
        given = {1 << bit: signatures[key] for bit, key in enumerate(policy.signers) if key in signatures}
        data += policy.encode() + sum(given).to_bytes(2) + b"".join(map(_unwrap, given.values()))
    return data + bytes(-len(data) % _SIGNATURE_BYTES)


def check(data: bytes, first_inputs: Mapping[str, int], needs_issuer: bool, expiry: int) -> None:
    """Checks all but the signatures themselves. `first_inputs` has the position of each owner's first input."""
    try:
        if len(data) > MAX_BYTES or len(data) % _SIGNATURE_BYTES:
            raise ValueError(f"their length is a multiple of {_SIGNATURE_BYTES}, up to {MAX_BYTES}")
        rest, issuer, not_before = BytesIO(data), bytes(32), 0
        _, stated_time, stated_issuer = _TERMS.unpack(take(rest, _TERMS.size))
        for owner, position in [*first_inputs.items(), *[(None, None)] * needs_issuer]:
            policy, signers = _read_proof(rest)
            if owner not in (None, policy.owner):
                raise InvalidPayment("bad_proof", "the policy that is given is not the owner's", position)
            if owner is None and any(stated_issuer):
                issuer = bytes.fromhex(policy.owner)
            if (start := policy.met_from(expiry, signers)) is None:
                raise InvalidPayment(
                    "policy_unmet", "a policy needs more signatures, or another expiry", position
                )
            not_before = max(not_before, start)
        padding = rest.read()
        if (
            len(padding) >= _SIGNATURE_BYTES
            or any(padding)
            or (stated_time, stated_issuer) != (not_before, issuer)
        ):
            raise ValueError("their terms or their padding are wrong")
    except InvalidPayment:
        raise
    except ValueError as error:
        raise InvalidPayment("bad_proof", f"the proofs are not valid: {error}") from None


def _read_proof(data: BytesIO) -> tuple[Policy, list[str]]:
    policy, mask = Policy.read(data), int.from_bytes(take(data, 2))
    if mask >> len(policy.signers):
        raise ValueError("a signature has no key")
    take(data, mask.bit_count() * _SIGNATURE_BYTES)
    return policy, [key for bit, key in enumerate(policy.signers) if mask >> bit & 1]


def _unwrap(signature: bytes) -> bytes:
    """Most libraries give an ECDSA signature in DER."""
    if len(signature) == _SIGNATURE_BYTES:
        return signature
    return b"".join(half.to_bytes(32) for half in decode_dss_signature(signature))
