"""Signing keys, and the exact message that they sign. Public keys and IDs are lowercase hexadecimal."""

import hmac
import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol, Self

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .addresses import format_address
from .assets import Asset

_DOMAIN = b"tollgate/payment/v1"
_INVOICE_DOMAIN = b"tollgate/invoice/v1"


@dataclass(frozen=True)
class Ledger:
    """What one must know of a ledger to sign for it."""

    id: str
    issuer: str
    """The founding issuer. Like the ID, it never changes."""
    current_issuer: str | None = field(default=None, compare=False)
    """Who signs mints and redemptions, if a rotation has replaced the founding issuer."""
    assets: tuple[Asset, ...] = field(default=(), compare=False)

    def authority(self, asset: str, *, redeems: bool) -> str:
        """Who signs this asset's mints, or its redemptions."""
        listed = next((it for it in self.assets if it.code == asset), None)
        if listed and (asset or (redeems and listed.redeemer != listed.issuer)):
            return listed.redeemer if redeems else listed.issuer
        if asset:
            raise ValueError(f"the ledger had no asset {asset} when it was asked")
        return self.current_issuer or self.issuer

    def seizer(self, asset: str) -> str:
        """Who signs this asset's seizures."""
        for listed in self.assets:
            if listed.code == asset and listed.authority and listed.may_seize:
                return listed.authority
        raise ValueError("the ledger had no such asset that allows seizure when it was asked")

    def signed_message(self, digest: bytes) -> bytes:
        namespace = _DOMAIN + bytes.fromhex(self.id)
        return bytes([len(namespace)]) + namespace + digest


class Signer(Protocol):
    """A key that signs, wherever it is kept, as in an HSM or a KMS. A `SecretKey` is one."""

    @property
    def key_name(self) -> str:
        """How a policy names its public key: an address, or what `p256_signer` gives."""

    def sign_message(self, message: bytes) -> bytes:
        """With plain Ed25519, or with ECDSA and SHA-256. A P-256 signature may be in DER."""


class SecretKey:
    """An Ed25519 key. It never prints its secret."""

    def __init__(self, seed: bytes) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public: str = self._key.public_key().public_bytes_raw().hex()

    @classmethod
    def generate(cls) -> Self:
        return cls(os.urandom(32))

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a key file, such as a wallet's or the issuer's."""
        return cls(bytes.fromhex(Path(path).read_text()))

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes a file that only its owner can read. It never replaces one."""
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "w") as file:
            print(self._key.private_bytes_raw().hex(), file=file, flush=True)
            os.fsync(file)
        # The file's name survives a power cut only once its folder is synced. Windows cannot open a folder.
        if os.name == "posix":
            folder = os.open(Path(path).parent, os.O_RDONLY)
            try:
                os.fsync(folder)
            finally:
                os.close(folder)

    @property
    def address(self) -> str:
        """What others pay to."""
        return format_address(self.public)

    def for_invoice(self, invoice: str) -> Self:
        """Derives a key for one invoice, which nobody else can link to this key.

        The name is part of the secret: if it is lost, so are the coins of the derived key. A token or a filter
        for this key does not cover them either. A `PaymentRequest` has neither drawback.
        """
        return type(self)(
            hmac.digest(self._key.private_bytes_raw(), _INVOICE_DOMAIN + invoice.encode(), "sha256")
        )

    def sign(self, ledger: Ledger, digest: bytes) -> bytes:
        return self.sign_message(ledger.signed_message(digest))

    @property
    def key_name(self) -> str:
        return self.address

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message)

    def __repr__(self) -> str:
        return f"SecretKey(of {self.public})"
