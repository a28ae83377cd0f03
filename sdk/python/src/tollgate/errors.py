"""What can go wrong. Of the errors of a submission, only `Rejected` says that it did not happen."""

import re


class TollgateError(Exception):
    """The base class of every error in this package."""


class Rejected(TollgateError):
    """Final: these bytes will never be accepted. `input` is the position of the input at fault, if one is."""

    def __init__(self, code: str, message: str, input: int | None = None) -> None:
        super().__init__(code, message, input)
        self.code, self.message, self.input = code, message, input

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class Expired(Rejected):
    """Final: the payment was not accepted, and never will be. Only now is it safe to sign it again with a later expiry."""


class MaybeLost(Rejected):
    """Final: the ledger lacks the payment for good, but may have accepted it before a restore.

    It is safe to sign it again, and its payee may already have delivered.
    """


class InvalidPayment(Rejected, ValueError):
    """The payment breaks a rule, so it was never sent. A node would reject it with the same code."""


class _Unanswered(TollgateError):
    def __init__(self, message: str, code: str | None = None) -> None:
        super().__init__(message, code)
        self.message, self.code = message, code

    def __str__(self) -> str:
        return self.message


class InDoubt(_Unanswered):
    """The deadline passed. The payment may have been accepted, or may yet be: submit the same one again.

    Building or signing it again would give it another expiry, and could pay twice. For a call of `Transfers`, repeat the
    call with the same key.

    `code` is the last reason to retry that a node gave, such as `parent_unseen`, or None if none answered.
    """


class Unavailable(_Unanswered):
    """The deadline passed on a look-up. `code` is as for `InDoubt`."""


class Refused(TollgateError):
    """The index will not make this transfer, as for `insufficient_funds` or `key_reused`. That does not use up the key.

    The first `payees_paid` payees have their money, and nobody else. Fund such a payout, and repeat the call.
    """

    def __init__(self, code: str, message: str, payees_paid: int = 0) -> None:
        super().__init__(code, message, payees_paid)
        self.code, self.message, self.payees_paid = code, message, payees_paid

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class BadHead(TollgateError):
    """A sweep's head cannot be spent, so leaving out receipts will not help."""


class SweepExpired(TollgateError):
    """A sweep's next link expired or was lost, so no later one can be accepted. No receipt is at fault."""


class Denied(TollgateError):
    """The credential was refused. An earlier try may have got through, so a payment is in doubt."""


class RequestError(TollgateError):
    """A node or the index could not understand or serve the request, or no endpoint's settings can work.

    An earlier try may have got through, so a payment is in doubt.
    """


class RolledBack(TollgateError):
    """A cursor of the feed has passed something that the ledger no longer has, as after a restore."""

    @property
    def cut(self) -> int | None:
        """The timestamp from which to read again, as `since`, if the node named one."""
        found = re.search(r"was cut at timestamp (\d+)", str(self))
        return int(found[1]) if found else None


class BadWebhook(TollgateError):
    """A delivery is forged or too old, or the secret is wrong. Ignore it."""


class InsufficientFunds(TollgateError):
    """The coins do not cover the amount, or it would take more of them than a payment can hold."""


class MaybePaidEarlier(RequestError):
    """No payment after `start_us` settles the invoice, and the index, which began from an export, has no earlier ones."""

    def __init__(self, start_us: int) -> None:
        super().__init__(start_us)
        self.start_us = start_us

    def __str__(self) -> str:
        return f"the invoice may have been paid before the index began, at timestamp {self.start_us}"
