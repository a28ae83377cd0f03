"""What can go wrong. Of the errors of a submission, only `Rejected` says that it did not happen."""


class TollgateError(Exception):
    """The base of them all."""


class Rejected(TollgateError):
    """Final: these bytes will never be accepted. `input` is the position of the input at fault, if one is."""

    def __init__(self, code: str, message: str, input: int | None = None) -> None:
        super().__init__(code, message, input)
        self.code, self.message, self.input = code, message, input

    def __str__(self) -> str:
        return f"{self.message} ({self.code})"


class InvalidPayment(Rejected, ValueError):
    """The payment breaks a rule, so it was never sent. A node would reject it with the same code."""


class InDoubt(TollgateError):
    """The deadline passed. The payment may have been accepted, or may yet be: submit the same one again."""


class Unavailable(TollgateError):
    """The deadline passed on a look-up."""


class Denied(TollgateError):
    """The credential was refused. An earlier try may have got through, so a payment is in doubt."""


class RequestError(TollgateError):
    """A node could not understand the request."""


class InsufficientFunds(TollgateError):
    """The coins do not cover the amount, or it would take more of them than a payment can hold."""
