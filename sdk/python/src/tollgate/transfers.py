"""Moving money between owners, once for each key.

The index fixes one body for each key, and two copies of a body are one payment. So this only asks, checks, signs and
submits. It keeps no state, and may be stopped at any point.
"""

import time
from collections.abc import Iterable

from ._orders import Order
from .client import Client
from .errors import InDoubt, Rejected, RequestError, TollgateError, Unavailable
from .index import Index
from .keys import Signer
from .payment import SignedPayment
from .policy import Policy

# After these, the index makes another body once it has heard so too.
_LOST_A_RACE = ("spent_or_missing", "expired", "maybe_lost")
_AFTER_A_RACE_S = 0.25


class Account:
    """An owner that is a policy, with keys that meet it."""

    def __init__(self, policy: Policy, *signers: Signer) -> None:
        self.policy, self.signers, self.address = policy, signers, policy.address


class Transfers:
    """Any number of threads and servers may repeat a call with its key, for 30 days, and it pays once.

    A call returns once the payment is final. `Refused` says why nothing was paid. After any other error, or a crash,
    repeat the call with the same key. It raises `InDoubt` after `deadline_s` without progress.

    A key is text of up to 255 bytes, and belongs to the payer. The index's token needs the scopes `pay` and `feed`.
    """

    def __init__(
        self, client: Client | None = None, index: Index | None = None, *, deadline_s: float = 60
    ) -> None:
        self.client, self.index, self._deadline_s = client or Client(), index or Index(), deadline_s

    def transfer(
        self,
        payer: Signer | Account,
        to: str,
        amount: int,
        *,
        key: str,
        asset: str = "",
        reference: bytes = b"",
    ) -> str:
        """Pays an address, and returns the payment's ID."""
        return self.payout(payer, [(to, amount)], key=key, asset=asset, reference=reference)[0]

    def payout(
        self,
        payer: Signer | Account,
        payees: Iterable[tuple[str, int]],
        *,
        key: str,
        asset: str = "",
        reference: bytes = b"",
    ) -> list[str]:
        """Pays each of up to 100,000 addresses its amount. Returns one ID for each 1,000, in order."""
        account = _account(payer)
        return self._carry_out(account, Order.of_payout(account.address, list(payees), key, asset, reference))

    def refund(
        self,
        payer: Signer | Account,
        sale: str,
        amount: int | None = None,
        *,
        key: str,
        to: str | None = None,
        asset: str = "",
    ) -> str:
        """Pays back `amount` of the payment `sale`, or else all that is left. Its refunds never exceed it.

        It goes to `to`, or else to the sale's payer, which must then be one plain key.
        """
        account = _account(payer)
        return self._carry_out(account, Order.of_refund(account.address, sale, amount, to, key, asset))[0]

    def _carry_out(self, account: Account, order: Order) -> list[str]:
        deadline, after = time.monotonic() + self._deadline_s, None
        why: InDoubt | Unavailable = InDoubt("the index has yet to hear of an accepted payment")
        accepted: set[str] = set()
        while time.monotonic() < deadline:
            try:
                if self.index.ledger_id != self.client.ledger.id:
                    raise RequestError(f"the index is of another ledger, {self.index.ledger_id}")
                result, after = self.index._next_step(order, after, deadline)
            except Unavailable as error:
                why = error
                continue
            if result["state"] == "paid":
                return list(result["payments"])
            offers = result["bodies"]
            signed = [
                payment.sign(self.client.ledger, *account.signers, policies=[account.policy])
                for payment in order.check_all(offers)
            ]
            failures = self._submit(signed)
            for offer, payment, failure in zip(offers, signed, failures, strict=True):
                if not failure and offer["count"] == len(order.payees):
                    return [payment.id]
                if failure and not (isinstance(failure, InDoubt) or _lost_a_race(failure)):
                    raise failure
                why = InDoubt(str(failure), getattr(failure, "code", None)) if failure else why
            if (
                news := {it.id for it, failure in zip(signed, failures, strict=True) if not failure}
                - accepted
            ):
                accepted |= news
                deadline = time.monotonic() + self._deadline_s
            else:
                time.sleep(_AFTER_A_RACE_S)
        raise InDoubt(f"repeat the transfer with the same key: {why}", why.code)

    def _submit(self, payments: list[SignedPayment]) -> list[TollgateError | None]:
        if len(payments) != 1:
            return self.client.submit_all(payments)
        try:
            # This travels in a batch with the payments of other threads.
            self.client.submit(payments[0])
        except TollgateError as failure:
            return [failure]
        return [None]


def _lost_a_race(failure: TollgateError) -> bool:
    return isinstance(failure, Rejected) and failure.code in _LOST_A_RACE


def _account(payer: Signer | Account) -> Account:
    return payer if isinstance(payer, Account) else Account(Policy.parse(payer.key_name), payer)
